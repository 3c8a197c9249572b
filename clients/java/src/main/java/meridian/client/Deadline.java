package meridian.client;

import java.time.Duration;

/** A moment, by {@link System#nanoTime}. */
record Deadline(long nanoTime) {
  /** Longer waits are cut to this, so that no sum overflows. */
  private static final Duration LONGEST = Duration.ofDays(36_500);

  static Deadline after(Duration wait) {
    return new Deadline(
        System.nanoTime() + (wait.compareTo(LONGEST) < 0 ? wait : LONGEST).toNanos());
  }

  long nanosLeft() {
    return nanoTime - System.nanoTime();
  }

  boolean hasPassed() {
    return nanosLeft() <= 0;
  }

  Deadline earlierOf(Deadline other) {
    return nanoTime - other.nanoTime <= 0 ? this : other;
  }
}
