package meridian.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import meridian.client.Cursor;
import org.junit.jupiter.api.Test;

class OffsetTest {
  private static final Cursor PAGE = new Cursor.InSnapshot("token", "mark");
  private static final Cursor POSITION = new Cursor.After(7, "mark");

  /** The plugin of 0.4.0 refuses an offset that has no {@code bookmark}. */
  @Test
  void anOffsetInsideAnEntityOrAnEntryIsOneThatTheOlderPluginRefuses() {
    var inEntity = new Offset(PAGE, 0, "crate/1", Instant.EPOCH, 5);
    var inEntry = new Offset(POSITION, 2, "", Instant.EPOCH, 5);
    for (Offset offset : List.of(inEntity, inEntry)) {
      Map<String, Object> saved = offset.toMap("fixed");
      assertFalse(saved.containsKey("bookmark"), saved.toString());
      assertEquals(offset, Offset.fromMap(saved, "fixed"));
    }
  }

  @Test
  void anyOtherOffsetHasTheFormThatTheOlderPluginSavesAndReads() {
    assertSharedForm(PAGE, "page", "token");
    assertSharedForm(POSITION, "position", 7L);
  }

  private static void assertSharedForm(Cursor cursor, String name, Object value) {
    Map<String, Object> older =
        Map.of(name, value, "bookmark", "mark", "complete_at_ms", 0L, "settings", "fixed");
    assertEquals(Offset.at(cursor), Offset.fromMap(older, "fixed"));
    Map<String, Object> saved = Offset.at(cursor).toMap("fixed");
    older.forEach((field, expected) -> assertEquals(expected, saved.get(field)));
  }
}
