package meridian.client;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/** How long to wait before trying again. */
final class Backoff {
  static final int MOST_DOUBLINGS = 5;
  private static final Duration FIRST = Duration.ofMillis(10);

  private Backoff() {}

  /** In nanoseconds. Its jitter keeps callers that failed together from coming back together. */
  static long after(int failures, Duration atLeast) {
    long wait = Math.max(atLeast.toNanos(), FIRST.toNanos() << Math.min(failures, MOST_DOUBLINGS));
    return wait + ThreadLocalRandom.current().nextLong(wait / 4);
  }
}
