package meridian.connect;

import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.metrics.Measurable;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a task is behind Meridian, which is as far as its slowest share. It is worked out when it
 * is asked for, so it grows while Meridian is silent or Kafka takes nothing.
 */
final class Lag {
  private static final Logger LOG = LoggerFactory.getLogger(Lag.class);

  /** The lag is checked this often, and logged if it is at least this long. */
  private static final Duration WORTH_A_WARNING = Duration.ofMinutes(1);

  private final Map<Integer, Instant> completeAtByShare = new ConcurrentHashMap<>();
  private final Map<Integer, Instant> polledByShare = new ConcurrentHashMap<>();

  static double secondsSince(Instant time) {
    return Math.max(0, Duration.between(time, Instant.now()).toMillis()) / 1_000.0;
  }

  /** Notes that Kafka has all of a share's writes from before this time. */
  void advance(int share, Instant completeAt) {
    completeAtByShare.put(share, completeAt);
  }

  /** Notes that Connect has been given a batch, which counts once it is committed. */
  void polled(Batch batch) {
    polledByShare.put(batch.share(), batch.completeAt());
  }

  void committed() {
    completeAtByShare.putAll(polledByShare);
  }

  /** Returns false while an earlier task of the same number has yet to give up the metric. */
  boolean tryToPublish(PluginMetrics metrics) {
    String meaning = "Kafka has all of this task's writes that are older than this.";
    try {
      metrics.addMetric(
          metrics.metricName("lag-seconds", meaning, new LinkedHashMap<>()),
          (Measurable) (config, now) -> seconds());
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    }
  }

  /** Any thread may ask. */
  double seconds() {
    return completeAtByShare.values().stream().mapToDouble(Lag::secondsSince).max().orElse(0);
  }

  /**
   * Runs until the thread is interrupted. A watch reconnects without a word, and Kafka's producer
   * waits without one, so this is how either shows in the worker's log.
   */
  void warnWhileLong(String topic) throws InterruptedException {
    while (true) {
      Thread.sleep(WORTH_A_WARNING.toMillis());
      long seconds = Math.round(seconds());
      if (seconds >= WORTH_A_WARNING.toSeconds()) {
        LOG.warn(
            "A task for {} is {} s behind Meridian. It is in a snapshot, is catching up, can reach no gateway or broker, or waits for that topic or {}.progress to be created.",
            topic,
            seconds,
            topic);
      }
    }
  }
}
