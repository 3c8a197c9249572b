package meridian.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class EventStreamTest {
  private static String data(int length) {
    return "data: {\"text\":\"" + "x".repeat(length) + "\"}\n\n";
  }

  @Test
  void theLimitStopsALargeEntryEarlyButNoPageAndNoRunOfSmallEntries() throws IOException {
    String text = "event: snapshot\n" + data(500_000) + data(50_000).repeat(5) + data(500_000);
    var body = new ByteArrayInputStream(text.getBytes(UTF_8));
    var events = new EventStream(body, 100_000);
    assertEquals("snapshot", events.next().name());
    for (int entry = 0; entry < 5; entry++) {
      assertEquals(50_000, events.next().data().text("text").length());
    }
    assertThrows(InvalidRequestException.class, events::next);
    assertTrue(body.available() > 300_000);
  }
}
