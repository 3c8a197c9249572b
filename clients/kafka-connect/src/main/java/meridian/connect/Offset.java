package meridian.connect;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.client.Cursor;
import meridian.client.Entity;
import meridian.client.Event;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/**
 * How far one share has come. Connect saves it in the same transaction as the share's records.
 *
 * @param cursor where its watch goes on from
 * @param writesSent how many writes of the next entry have been sent already
 * @param entitySent the key of the last entity sent, if the snapshot's next page has more of it, or
 *     else the empty string. A state has been sent whole, so the rest is then passed over.
 * @param completeAt a time by which the log had no write for the share that has not been sent, or
 *     the epoch if none is known. The share's lag is the time since then.
 * @param timestamp that of the share's last record, or 0
 */
record Offset(
    Cursor cursor, int writesSent, String entitySent, Instant completeAt, long timestamp) {
  private static final String POSITION = "position";
  private static final String PAGE = "page";
  private static final String BOOKMARK = "bookmark";

  /**
   * The bookmark's name inside an entry or an entity. The plugin of 0.4.0 refuses such an offset,
   * from which it would repeat writes, or send the rest of an entity as its whole state.
   */
  private static final String BOOKMARK_WITHIN = "bookmark_within";

  private static final String WRITES_SENT = "writes_sent";
  private static final String ENTITY_SENT = "entity_sent";
  private static final String TIMESTAMP = "timestamp_ms";
  private static final String COMPLETE_AT = "complete_at_ms";
  private static final String SETTINGS = "settings";

  /** That of a share which has sent nothing. */
  static Offset at(Cursor start) {
    return new Offset(start, 0, "", Instant.EPOCH, 0);
  }

  /** The name under which Connect saves a share's offset. */
  static Map<String, String> sourcePartition(int share) {
    return Map.of("share", Integer.toString(share));
  }

  /**
   * Reads the offset of every share that has one. Each task checks all of them, since the shares
   * that a change of settings has added have none of their own.
   *
   * @throws ConnectException if any was saved under other settings
   */
  static Map<Integer, Offset> readAll(OffsetStorageReader storage, Settings settings) {
    List<Map<String, String>> names =
        IntStream.range(0, Settings.MOST_SHARES).mapToObj(Offset::sourcePartition).toList();
    Map<Map<String, String>, Map<String, Object>> saved = storage.offsets(names);
    var offsets = new HashMap<Integer, Offset>();
    for (int share = 0; share < names.size(); share++) {
      Map<String, Object> fields = saved.get(names.get(share));
      if (fields != null) {
        offsets.put(share, fromMap(fields, settings.fixedPart()));
      }
    }
    return offsets;
  }

  static Offset fromMap(Map<String, Object> fields, String fixedSettings) {
    if (!fixedSettings.equals(fields.get(SETTINGS))) {
      throw new ConnectException(
          "The saved offsets are for (%s), and not for (%s). Put those settings back, or start a new connector with a new topic."
              .formatted(fields.get(SETTINGS), fixedSettings));
    }
    if (fields.getOrDefault(BOOKMARK_WITHIN, fields.get(BOOKMARK)) instanceof String bookmark
        && fields.get(COMPLETE_AT) instanceof Number completeAt
        && fields.getOrDefault(TIMESTAMP, 0) instanceof Number timestamp
        && fields.getOrDefault(WRITES_SENT, 0) instanceof Number writesSent
        && fields.getOrDefault(ENTITY_SENT, "") instanceof String entitySent) {
      Cursor cursor = null;
      if (fields.get(POSITION) instanceof Number position) {
        cursor = new Cursor.After(position.longValue(), bookmark);
      } else if (fields.get(PAGE) instanceof String page) {
        cursor = new Cursor.InSnapshot(page, bookmark);
      }
      if (cursor != null) {
        Instant time = unlessInFuture(Instant.ofEpochMilli(completeAt.longValue()));
        return new Offset(cursor, writesSent.intValue(), entitySent, time, timestamp.longValue());
      }
    }
    throw new ConnectException("This connector did not save the offset " + fields);
  }

  /** A time in the future came from a wrong clock, and proves nothing. */
  private static Instant unlessInFuture(Instant time) {
    return time.isAfter(Instant.now()) ? Instant.EPOCH : time;
  }

  /** The form in which Connect saves it. */
  Map<String, Object> toMap(String fixedSettings) {
    var fields = new HashMap<String, Object>();
    if (cursor instanceof Cursor.After after) {
      fields.put(POSITION, after.position());
    } else {
      fields.put(PAGE, ((Cursor.InSnapshot) cursor).page());
    }
    if (writesSent > 0) {
      fields.put(WRITES_SENT, writesSent);
    }
    if (!entitySent.isEmpty()) {
      fields.put(ENTITY_SENT, entitySent);
    }
    boolean isWithin = writesSent > 0 || !entitySent.isEmpty();
    fields.put(isWithin ? BOOKMARK_WITHIN : BOOKMARK, bookmarkOf(cursor));
    fields.put(COMPLETE_AT, completeAt.toEpochMilli());
    fields.put(TIMESTAMP, timestamp);
    fields.put(SETTINGS, fixedSettings);
    return fields;
  }

  static String bookmarkOf(Cursor cursor) {
    return cursor instanceof Cursor.After after
        ? after.bookmark()
        : ((Cursor.InSnapshot) cursor).bookmark();
  }

  /** The offset once all of an event has been sent. Its times never go back. */
  Offset after(Event event, Instant newCompleteAt, long newTimestamp) {
    Instant known = unlessInFuture(completeAt);
    return new Offset(
        event.cursor(),
        event instanceof Event.Progress ? writesSent : 0,
        event instanceof Event.SnapshotPage page ? unfinishedAfter(page) : "",
        newCompleteAt.isAfter(known) ? newCompleteAt : known,
        newTimestamp);
  }

  /**
   * The offset once some of an entry's writes have been sent. It has the entry's bookmark, so that
   * the watch fails if the cluster loses that entry.
   */
  Offset within(Event.Entry entry, int writes, long newTimestamp) {
    var before = new Cursor.After(((Cursor.After) cursor).position(), bookmarkOf(entry.cursor()));
    return new Offset(before, writes, "", completeAt, newTimestamp);
  }

  /** The key of the entity that goes on after this page, which comes next, or the empty string. */
  String unfinishedAfter(Event.SnapshotPage page) {
    List<Entity> entities = page.entities();
    if (entities.isEmpty()) {
      return page.more() && !page.first() ? entitySent : "";
    }
    return page.partial() ? entities.get(entities.size() - 1).key() : "";
  }
}
