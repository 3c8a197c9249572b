package meridian.client;

import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** What a {@link Watch} gives. */
public sealed interface Event {
  /** Its position in the log. */
  long position();

  /** Where to go on from, once this event has been handled. */
  Cursor cursor();

  /** Names a write or a transaction. The sequence is unsigned. */
  record Id(String client, long sequence) {}

  /**
   * A committed write or transaction.
   *
   * @param time when it was merged into the global log, unless that was by a release that kept no
   *     times
   * @param origin the region that took it
   * @param id its request's id, if that had one
   * @param writes those of its writes that pass the filter
   */
  record Entry(
      long position,
      Optional<Instant> time,
      String origin,
      Optional<Id> id,
      List<Write> writes,
      Cursor cursor)
      implements Event {
    /** Copies the writes. */
    public Entry {
      writes = List.copyOf(writes);
    }
  }

  /**
   * Says that nothing else matched through its position. An idle watch gets one about every second.
   */
  record Progress(long position, Cursor cursor) implements Event {}

  /**
   * Part of the state that a watch starts from.
   *
   * @param first whether to drop any earlier pages: a snapshot that cannot be resumed starts over
   * @param more whether another page follows
   * @param partial whether the next page has more attributes of this one's last entity
   */
  record SnapshotPage(
      long position,
      List<Entity> entities,
      boolean first,
      boolean more,
      boolean partial,
      Cursor cursor)
      implements Event {
    /** Copies the entities. */
    public SnapshotPage {
      entities = List.copyOf(entities);
    }
  }
}
