package meridian.connect;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import meridian.client.Meridian;
import org.apache.kafka.common.metrics.Measurable;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/**
 * Follows some of the shares, each on a thread of its own. A poll gives only whole events, so a
 * Kafka transaction never ends inside one. If any share fails, the task fails.
 */
public final class MeridianSourceTask extends SourceTask {
  /** The setting in which the connector tells a task which one it is, from 0. */
  static final String INDEX = "task.index";

  /** The setting in which the connector tells a task how many there are. */
  static final String COUNT = "task.count";

  /** What may wait for a poll, and so the size of the largest Kafka transaction. */
  private static final long MOST_BYTES = 16 << 20;

  /** Connect can stop or pause a task only between its polls. */
  private static final Duration POLL_WAIT = Duration.ofMillis(200);

  /** Each poll is a Kafka transaction, and a trickle of writes should not make one for each. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private interface Job {
    void run() throws InterruptedException;
  }

  private final Handoff<Batch> batches = new Handoff<>(MOST_BYTES, Batch::bytes);
  private final Lag lag = new Lag();
  private final List<Thread> threads = new ArrayList<>();
  private Meridian client;
  private List<Batch> lastPolled = List.of();
  private long pollDueNanos = System.nanoTime();

  @Override
  public String version() {
    return MeridianSource.VERSION;
  }

  @Override
  public void start(Map<String, String> properties) {
    var settings = new Settings(properties);
    Map<Integer, Offset> saved = Offset.readAll(context.offsetStorageReader(), settings);
    client = settings.newClient();
    int first = Integer.parseInt(properties.get(INDEX));
    int tasks = Integer.parseInt(properties.get(COUNT));
    for (int share = first; share < settings.shares(); share += tasks) {
      Offset start = saved.getOrDefault(share, new Offset(settings.start(), Instant.now()));
      var output = new ShareOutput(share, settings, start, batches);
      var follower = new ShareFollower(share, settings, client, output, saved.containsKey(share));
      lag.advance(share, start.completeAt());
      startThread(
          "meridian-" + settings.topic() + "-" + share, () -> follower.follow(start.cursor()));
    }
    startThread("meridian-" + settings.topic() + "-lag", () -> lag.warnWhileLong(settings.topic()));
    PluginMetrics metrics = context.pluginMetrics();
    String meaning = "Kafka has all of this task's writes that are older than this.";
    metrics.addMetric(
        metrics.metricName("lag-seconds", meaning, new LinkedHashMap<>()),
        (Measurable) (config, now) -> lag.seconds());
  }

  private void startThread(String name, Job job) {
    Runnable untilStopped =
        () -> {
          try {
            job.run();
          } catch (InterruptedException e) {
            // The task has been stopped.
          }
        };
    var thread = new Thread(untilStopped, name);
    thread.setDaemon(true);
    thread.setUncaughtExceptionHandler(
        (unused, cause) -> batches.fail(new ConnectException(cause.getMessage(), cause)));
    threads.add(thread);
    thread.start();
  }

  @Override
  public List<SourceRecord> poll() throws InterruptedException {
    // Connect polls again only once it has sent all that the last poll gave.
    lastPolled.forEach(batch -> lag.advance(batch.share(), batch.completeAt()));
    TimeUnit.NANOSECONDS.sleep(pollDueNanos - System.nanoTime());
    lastPolled = batches.takeAll(POLL_WAIT);
    pollDueNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
    return lastPolled.stream().flatMap(batch -> batch.records().stream()).toList();
  }

  @Override
  public void stop() {
    threads.forEach(Thread::interrupt);
    if (client != null) {
      client.close();
    }
  }
}
