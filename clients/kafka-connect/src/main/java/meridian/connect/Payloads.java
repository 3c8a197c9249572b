package meridian.connect;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Base64;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import meridian.client.Entity;
import meridian.client.Event;
import meridian.client.Value;
import meridian.client.Write;

/**
 * Writes the JSON values of one share's records. Times, ids and attributes have the same forms as
 * in the HTTP API, so an integer stays exact, and 1.0 stays a float.
 */
record Payloads(int share) {
  private static final JsonFactory JSON = new JsonFactory();
  private static final DateTimeFormatter MICROSECONDS =
      new DateTimeFormatterBuilder().appendInstant(6).toFormatter();

  private interface Fields {
    void writeTo(JsonGenerator out) throws IOException;
  }

  /** What a write asked for, even if it lost. An attribute that it removed is null. */
  String change(Event.Entry entry, Write write) {
    return object(
        "write",
        entry.position(),
        out -> {
          writeProvenance(out, entry);
          out.writeStringField("entity", write.key());
          if (write.removed()) {
            out.writeBooleanField("remove", true);
          }
          writeErased(out, write);
          writeAttributes(out, "set", write.set(), write.unset());
          if (write.asOf().isPresent()) {
            out.writeNumberField("as_of", write.asOf().getAsLong());
          }
          if (write.setAsOf().isPresent()) {
            out.writeNumberField("set_as_of", write.setAsOf().getAsLong());
          }
        });
  }

  /** An entity as a write left it, or null, which is Kafka's tombstone, if it no longer exists. */
  String state(Event.Entry entry, Write write, Entity entity) {
    if (entity.attributes().isEmpty()) {
      return null;
    }
    return object(
        "write",
        entry.position(),
        out -> {
          writeProvenance(out, entry);
          out.writeStringField("entity", entity.key());
          writeErased(out, write);
          writeAttributes(out, "state", entity.attributes(), Set.of());
        });
  }

  /** A whole entity of a snapshot. */
  String snapshotState(long position, Entity entity) {
    return object(
        "snapshot",
        position,
        out -> {
          out.writeStringField("entity", entity.key());
          writeAttributes(out, "state", entity.attributes(), Set.of());
        });
  }

  /**
   * Some or all of an entity of a snapshot, with the marks that decide whether later changes win. A
   * removed attribute that has a mark is null.
   */
  String snapshotChange(long position, Entity entity) {
    var removed = new TreeSet<>(entity.marks().keySet());
    removed.removeAll(entity.attributes().keySet());
    return object(
        "snapshot",
        position,
        out -> {
          out.writeStringField("entity", entity.key());
          writeAttributes(out, "set", entity.attributes(), removed);
          if (!entity.marks().isEmpty()) {
            out.writeObjectFieldStart("marks");
            for (Map.Entry<String, Long> mark : new TreeMap<>(entity.marks()).entrySet()) {
              out.writeNumberField(mark.getKey(), mark.getValue());
            }
            out.writeEndObject();
          }
        });
  }

  /** Tells a consumer to drop the share's entities, since a snapshot at this position follows. */
  String gap(long position) {
    return object("gap", position, out -> {});
  }

  /** Says that every write through this position has been sent. */
  String progress(long position, double lagSeconds) {
    return object("progress", position, out -> out.writeNumberField("lag_seconds", lagSeconds));
  }

  private String object(String kind, long position, Fields rest) {
    var text = new StringWriter();
    try (JsonGenerator out = JSON.createGenerator(text)) {
      out.writeStartObject();
      out.writeStringField("kind", kind);
      out.writeNumberField("share", share);
      out.writeNumberField("position", position);
      rest.writeTo(out);
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  private static void writeErased(JsonGenerator out, Write write) throws IOException {
    if (write.erased()) {
      out.writeBooleanField("erased", true);
    }
  }

  private static void writeProvenance(JsonGenerator out, Event.Entry entry) throws IOException {
    out.writeStringField("time", entry.time().map(MICROSECONDS::format).orElse(null));
    out.writeStringField("origin", entry.origin());
    out.writeFieldName("id");
    if (entry.id().isEmpty()) {
      out.writeNull();
      return;
    }
    out.writeStartObject();
    out.writeStringField("client", entry.id().get().client());
    out.writeFieldName("sequence");
    out.writeNumber(Long.toUnsignedString(entry.id().get().sequence()));
    out.writeEndObject();
  }

  private static void writeAttributes(
      JsonGenerator out, String field, Map<String, Value> values, Set<String> removed)
      throws IOException {
    out.writeObjectFieldStart(field);
    for (Map.Entry<String, Value> attribute : values.entrySet()) {
      out.writeFieldName(attribute.getKey());
      writeValue(out, attribute.getValue());
    }
    for (String name : new TreeSet<>(removed)) {
      out.writeNullField(name);
    }
    out.writeEndObject();
  }

  private static void writeValue(JsonGenerator out, Value value) throws IOException {
    if (value instanceof Value.Text text) {
      out.writeString(text.value());
    } else if (value instanceof Value.Int whole) {
      out.writeNumber(whole.value());
    } else if (value instanceof Value.Real real) {
      out.writeNumber(real.value());
    } else if (value instanceof Value.Bool bool) {
      out.writeBoolean(bool.value());
    } else {
      out.writeStartObject();
      out.writeStringField("base64", Base64.getEncoder().encodeToString(value.asBytes()));
      out.writeEndObject();
    }
  }
}
