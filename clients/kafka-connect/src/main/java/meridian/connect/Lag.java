package meridian.connect;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How far a task is behind Meridian, which is as far as its slowest share. It is worked out when it
 * is asked for, so it grows while Meridian is silent or Kafka takes nothing.
 */
final class Lag {
  private static final Logger LOG = LoggerFactory.getLogger(Lag.class);

  /** A lag of this long is logged, and again this often while it lasts. */
  private static final Duration WORTH_A_WARNING = Duration.ofMinutes(1);

  private final Map<Integer, Instant> completeAtByShare = new ConcurrentHashMap<>();
  private long warningDueNanos = System.nanoTime();

  static double secondsSince(Instant time) {
    return Math.max(0, Duration.between(time, Instant.now()).toMillis()) / 1_000.0;
  }

  /** Notes that Kafka has all of a share's writes from before this time. */
  void advance(int share, Instant completeAt) {
    completeAtByShare.put(share, completeAt);
  }

  /** Any thread may ask. */
  double seconds() {
    return completeAtByShare.values().stream().mapToDouble(Lag::secondsSince).max().orElse(0);
  }

  /** A watch reconnects without a word, so this is how an outage shows in the worker's log. */
  void warnIfLong() {
    double seconds = seconds();
    if (seconds >= WORTH_A_WARNING.toSeconds() && System.nanoTime() - warningDueNanos >= 0) {
      warningDueNanos = System.nanoTime() + WORTH_A_WARNING.toNanos();
      LOG.warn(
          "The task is {} s behind Meridian. It is in a snapshot, is catching up, or can reach no gateway.",
          Math.round(seconds));
    }
  }
}
