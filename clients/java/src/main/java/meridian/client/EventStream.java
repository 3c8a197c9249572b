package meridian.client;

import java.io.BufferedReader;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;

/** Reads one response of server-sent events, which may break off anywhere. */
final class EventStream {
  /** An event as it was sent. An entry of the log has an empty name. */
  record Message(String name, JsonObject data) {
    /** Gives null for a kind of event from a later release. */
    Event toEvent(boolean isFirstPage) {
      return switch (name) {
        case "" -> toEntry();
        case "progress" -> new Event.Progress(data.integer("position"), after());
        case "snapshot" -> toSnapshotPage(isFirstPage);
        default -> null;
      };
    }

    String bookmark() {
      return data.optionalText("bookmark").orElse("");
    }

    private Cursor after() {
      return new Cursor.After(data.integer("position"), bookmark());
    }

    private Event toEntry() {
      JsonObject id = data.object("id");
      return new Event.Entry(
          data.integer("position"),
          data.optionalTime("time"),
          data.optionalText("origin").orElse(""),
          id.optionalText("client").map(client -> new Event.Id(client, id.integer("sequence"))),
          data.objects("writes").stream()
              .map(write -> Write.fromJson(write.text("entity"), write))
              .toList(),
          after());
    }

    private Event toSnapshotPage(boolean isFirst) {
      boolean more = data.isTrue("more");
      Cursor cursor =
          more
              ? new Cursor.InSnapshot(data.optionalText("next_page").orElse(""), bookmark())
              : after();
      return new Event.SnapshotPage(
          data.integer("position"),
          Entity.allFromJson(data.object("entities")),
          isFirst,
          more,
          data.isTrue("partial"),
          cursor);
    }
  }

  private final BufferedReader lines;

  /** The name of the event that is being read, and about how much of it has been. */
  private String name;

  private long bytes;

  EventStream(InputStream body, long mostEntryBytes) {
    var counted =
        new FilterInputStream(body) {
          @Override
          public int read(byte[] into, int offset, int length) throws IOException {
            if (name.isEmpty() && bytes > mostEntryBytes) {
              throw new InvalidRequestException(
                  "the next entry is over the watch's limit of " + mostEntryBytes + " bytes");
            }
            int count = in.read(into, offset, length);
            bytes += count;
            return count;
          }
        };
    lines = new BufferedReader(new InputStreamReader(counted, StandardCharsets.UTF_8));
  }

  /** Gives the next whole event, and fails if the stream ends first. */
  Message next() throws IOException {
    name = "";
    bytes = 0;
    String data = null;
    for (String line; (line = lines.readLine()) != null; ) {
      if (line.startsWith("event: ")) {
        name = line.substring("event: ".length());
      } else if (line.startsWith("data: ")) {
        data = line.substring("data: ".length());
      } else if (line.isEmpty() && data != null) {
        return new Message(name, Json.parse(data));
      } else if (line.isEmpty()) {
        name = "";
        bytes = 0;
      }
    }
    throw new IOException("the stream ended");
  }
}
