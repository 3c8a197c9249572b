package meridian.connect;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import meridian.client.Meridian;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTask;

/**
 * Follows some of the shares, each on a thread of its own. A poll gives only whole batches, so a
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
  private long pollDueNanos = System.nanoTime();

  @Override
  public String version() {
    return MeridianSource.VERSION;
  }

  @Override
  public void start(Map<String, String> properties) {
    Validation.require(properties);
    var settings = new Settings(properties);
    Map<Integer, Offset> saved = Offset.readAll(context.offsetStorageReader(), settings);
    client = settings.newClient();
    int first = Integer.parseInt(properties.get(INDEX));
    int tasks = Integer.parseInt(properties.get(COUNT));
    String name = "meridian-" + settings.topic() + "-";
    var isKafkaFit = new CountDownLatch(1);
    var reading = new ReentrantLock(true);
    for (int share = first; share < settings.shares(); share += tasks) {
      boolean hasSent = saved.containsKey(share);
      Offset start = hasSent ? saved.get(share) : Offset.at(settings.start());
      var output = new ShareOutput(share, settings, start, batches);
      var follower = new ShareFollower(share, settings, client, output, reading, hasSent);
      lag.advance(share, start.completeAt());
      startThread(
          name + share,
          () -> {
            isKafkaFit.await();
            follower.follow();
          });
    }
    startThread(
        name + "kafka",
        () -> KafkaCheck.repeat(context.offsetStorageReader(), settings, isKafkaFit::countDown));
    startThread(
        name + "lag",
        () -> {
          publishLag();
          lag.warnWhileLong(settings.topic());
        });
  }

  /**
   * Connect does not wait long for an earlier task to end, so that may still have the metric. The
   * lock keeps it from being added after a stop, when nothing would remove it.
   */
  private synchronized void publishLag() throws InterruptedException {
    while (!Thread.currentThread().isInterrupted() && !lag.tryToPublish(context.pluginMetrics())) {
      wait(POLL_WAIT.toMillis());
    }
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
    TimeUnit.NANOSECONDS.sleep(pollDueNanos - System.nanoTime());
    List<Batch> polled = batches.takeAll(POLL_WAIT);
    polled.forEach(lag::polled);
    pollDueNanos = System.nanoTime() + POLL_INTERVAL.toNanos();
    return polled.stream().flatMap(batch -> batch.records().stream()).toList();
  }

  /** Connect calls this between polls, once it has committed all that they gave. */
  @Override
  public void commit() {
    lag.committed();
  }

  @Override
  public synchronized void stop() {
    threads.forEach(Thread::interrupt);
    if (client != null) {
      client.close();
    }
  }
}
