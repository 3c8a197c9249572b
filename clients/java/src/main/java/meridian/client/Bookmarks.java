package meridian.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Covers all that a client has written and seen.
 *
 * <p>Bookmarks are opaque, so those of overlapping calls are all kept, and all sent. An answer's
 * then replaces those that its request had, so there are never more than there were calls at once.
 */
final class Bookmarks {
  private final SortedSet<String> kept = new TreeSet<>();
  private long forgettings;

  /** All of them and one more, which may be empty, joined by commas. */
  synchronized String with(String anchor) {
    var all = new TreeSet<>(kept);
    all.addAll(split(anchor));
    return String.join(",", all);
  }

  /** Takes an answer's bookmark, which covers all that was sent. */
  synchronized void absorb(String answered, String sent) {
    split(sent).forEach(kept::remove);
    kept.addAll(split(answered));
  }

  synchronized void forget() {
    kept.clear();
    forgettings++;
  }

  synchronized long forgettings() {
    return forgettings;
  }

  private static List<String> split(String joined) {
    var parts = new ArrayList<>(Arrays.asList(joined.split(",")));
    parts.removeIf(String::isEmpty);
    return parts;
  }
}
