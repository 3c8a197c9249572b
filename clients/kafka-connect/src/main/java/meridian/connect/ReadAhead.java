package meridian.connect;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import meridian.client.Event;
import meridian.client.Value;
import meridian.client.Watch;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * Reads a watch on a thread of its own, so that the events that have come can be taken together.
 */
final class ReadAhead implements AutoCloseable {
  private static final long MOST_BYTES = 2 << 20;
  private static final int OVERHEAD_BYTES = 100;
  private static final Duration WAIT = Duration.ofMinutes(1);

  private final Handoff<Event> events = new Handoff<>(MOST_BYTES, ReadAhead::bytesOf);
  private final Watch watch;
  private final Thread thread;

  /** Starts to read the watch, and takes over the duty to close it. */
  ReadAhead(Watch watch) {
    this.watch = watch;
    thread = new Thread(this::read, Thread.currentThread().getName() + "-watch");
    thread.setUncaughtExceptionHandler(
        (unused, cause) ->
            events.fail(cause instanceof RuntimeException e ? e : new ConnectException(cause)));
    thread.start();
  }

  private void read() {
    try {
      for (Event event : watch) {
        events.put(event);
      }
    } catch (InterruptedException e) {
      // It has been closed.
    }
  }

  /** Gives the events that have come, if any, or throws what the watch threw after the last. */
  List<Event> take() throws InterruptedException {
    return events.takeAll(WAIT);
  }

  @Override
  public void close() {
    watch.close();
    thread.interrupt();
  }

  private static long bytesOf(Event event) {
    long bytes = OVERHEAD_BYTES;
    if (event instanceof Event.Entry entry) {
      for (var write : entry.writes()) {
        bytes += bytesOf(write.key(), write.set()) + (long) OVERHEAD_BYTES * write.unset().size();
      }
    } else if (event instanceof Event.SnapshotPage page) {
      for (var entity : page.entities()) {
        bytes += bytesOf(entity.key(), entity.attributes());
      }
    }
    return bytes;
  }

  private static long bytesOf(String key, Map<String, Value> attributes) {
    long bytes = OVERHEAD_BYTES + key.length();
    for (Value value : attributes.values()) {
      bytes += OVERHEAD_BYTES;
      if (value instanceof Value.Text text) {
        bytes += text.value().length();
      } else if (value instanceof Value.Bytes binary) {
        bytes += binary.value().length;
      }
    }
    return bytes;
  }
}
