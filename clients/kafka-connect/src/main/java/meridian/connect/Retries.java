package meridian.connect;

import java.util.function.Supplier;
import meridian.client.RetryLaterException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits out an outage of Meridian, which should delay a task and not fail it. */
final class Retries {
  private static final Logger LOG = LoggerFactory.getLogger(Retries.class);
  private static final long PAUSE_MILLIS = 1_000;

  private Retries() {}

  /** Repeats a call that has no effect until it is answered, or the thread is interrupted. */
  static <T> T untilAnswered(Supplier<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.get();
      } catch (RetryLaterException e) {
        Thread.sleep(PAUSE_MILLIS);
        LOG.warn("Asking Meridian again, after: {}", e.getMessage());
      }
    }
  }
}
