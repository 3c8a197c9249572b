package meridian.client;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Numbers a client's requests, and knows the oldest that might be sent again.
 *
 * <p>The cluster keeps all of a name's outcomes from its oldest open request on, and drops the
 * oldest when it runs short. So a new request goes under the first of the client's names that is
 * not held up: whose oldest open request is not both old and far behind.
 */
final class Sequences {
  /** Each takes room in its token's quota. The last is used even while it is held up. */
  private static final int MOST_NAMES = 16;

  private static final long HELD_UP_AFTER_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final long HELD_UP_AFTER_SEQUENCES = 32;

  /** Consecutive sequences. None of this name below {@code settledBelow} will be sent again. */
  record Reserved(String name, long first, long settledBelow) {}

  private final String usualName;

  /** For each name, the first sequence of each open request, and when it was reserved. */
  private final List<TreeMap<Long, Long>> open =
      Stream.generate(TreeMap<Long, Long>::new).limit(MOST_NAMES).toList();

  private long last;

  Sequences(String usualName) {
    this.usualName = usualName;
  }

  synchronized Reserved reserve(int count, long nowNanos) {
    int nth = 0;
    while (nth < MOST_NAMES - 1 && isHeldUp(open.get(nth).firstEntry(), nowNanos)) {
      nth++;
    }
    long first = last + 1;
    last += Math.max(count, 1);
    open.get(nth).put(first, nowNanos);
    return new Reserved(name(nth), first, open.get(nth).firstKey());
  }

  synchronized void release(long first) {
    for (TreeMap<Long, Long> requests : open) {
      if (requests.remove(first) != null) {
        return;
      }
    }
  }

  private boolean isHeldUp(Map.Entry<Long, Long> oldest, long nowNanos) {
    return oldest != null
        && last + 1 - oldest.getKey() >= HELD_UP_AFTER_SEQUENCES
        && nowNanos - oldest.getValue() >= HELD_UP_AFTER_NANOS;
  }

  /** A spare name is no longer than the usual one, so it fits wherever that does. */
  private String name(int nth) {
    return nth == 0
        ? usualName
        : usualName.substring(0, usualName.length() - 2) + "." + Integer.toHexString(nth);
  }
}
