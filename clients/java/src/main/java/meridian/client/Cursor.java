package meridian.client;

import java.util.Objects;

/**
 * Where a watch starts. Each {@link Event} has the cursor that goes on from it, in any region and
 * in any process. Save all of its components: with the bookmark, a watch fails instead of skipping
 * if the cluster has since been put back to an earlier state.
 */
public sealed interface Cursor {
  /** The start is the present, as it is when the watch is opened. */
  record Now() implements Cursor {}

  /** The watch follows the log after this position. The bookmark may be empty. */
  record After(long position, String bookmark) implements Cursor {
    /** Checks that the bookmark is not null. */
    public After {
      Objects.requireNonNull(bookmark, "bookmark");
    }
  }

  /** The watch gives a snapshot from this page on, and then the log. At first both are empty. */
  record InSnapshot(String page, String bookmark) implements Cursor {
    /** Checks that neither component is null. */
    public InSnapshot {
      Objects.requireNonNull(page, "page");
      Objects.requireNonNull(bookmark, "bookmark");
    }
  }

  /** Starts at the present, with an {@link Event.Progress} that says where that is. */
  static Cursor now() {
    return new Now();
  }

  /** Starts after this position. */
  static Cursor after(long position) {
    return new After(position, "");
  }

  /** Gives the matching entities at one position, and then follows the log from there. */
  static Cursor snapshot() {
    return new InSnapshot("", "");
  }
}
