package meridian.client;

import java.util.NavigableSet;
import java.util.TreeSet;

/** Numbers a client's requests, and knows the oldest that might be sent again. */
final class Sequences {
  /** Consecutive sequences. No request below {@code settledBelow} will be sent again. */
  record Reserved(long first, long settledBelow) {}

  private final NavigableSet<Long> open = new TreeSet<>();
  private long last;

  synchronized Reserved reserve(int count) {
    long first = last + 1;
    last += Math.max(count, 1);
    open.add(first);
    return new Reserved(first, open.first());
  }

  synchronized void release(long first) {
    open.remove(first);
  }
}
