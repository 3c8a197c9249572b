package meridian.connect;

import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import meridian.client.Cursor;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/**
 * How far one share has come. Connect saves it in the same transaction as the share's records.
 *
 * @param cursor where its watch goes on from
 * @param completeAt a time by which the log had no write for the share past the cursor. The share's
 *     lag is the time since then.
 */
record Offset(Cursor cursor, Instant completeAt) {
  private static final String POSITION = "position";
  private static final String PAGE = "page";
  private static final String BOOKMARK = "bookmark";
  private static final String COMPLETE_AT = "complete_at_ms";
  private static final String SETTINGS = "settings";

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

  private static Offset fromMap(Map<String, Object> fields, String fixedSettings) {
    if (!fixedSettings.equals(fields.get(SETTINGS))) {
      throw new ConnectException(
          "The saved offsets are for (%s), and not for (%s). Put those settings back, or start a new connector with a new topic."
              .formatted(fields.get(SETTINGS), fixedSettings));
    }
    if (fields.get(BOOKMARK) instanceof String bookmark
        && fields.get(COMPLETE_AT) instanceof Number millis) {
      Instant completeAt = Instant.ofEpochMilli(millis.longValue());
      if (fields.get(POSITION) instanceof Number position) {
        return new Offset(new Cursor.After(position.longValue(), bookmark), completeAt);
      } else if (fields.get(PAGE) instanceof String page) {
        return new Offset(new Cursor.InSnapshot(page, bookmark), completeAt);
      }
    }
    throw new ConnectException("This connector did not save the offset " + fields);
  }

  /** The form in which Connect saves it. */
  Map<String, Object> toMap(String fixedSettings) {
    long millis = completeAt.toEpochMilli();
    if (cursor instanceof Cursor.After after) {
      return Map.of(
          POSITION,
          after.position(),
          BOOKMARK,
          after.bookmark(),
          COMPLETE_AT,
          millis,
          SETTINGS,
          fixedSettings);
    }
    var snapshot = (Cursor.InSnapshot) cursor;
    return Map.of(
        PAGE,
        snapshot.page(),
        BOOKMARK,
        snapshot.bookmark(),
        COMPLETE_AT,
        millis,
        SETTINGS,
        fixedSettings);
  }

  /** The offset at a later cursor. Its time never goes back. */
  Offset advancedTo(Cursor next, Instant time) {
    return new Offset(next, time.isAfter(completeAt) ? time : completeAt);
  }
}
