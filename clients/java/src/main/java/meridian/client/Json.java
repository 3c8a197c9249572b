package meridian.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** Turns maps, collections and values into the API's JSON, and that into a {@link JsonObject}. */
final class Json {
  // Entities' keys are the names of an answer's fields, so a table of names would only grow.
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .build();

  private Json() {}

  /** Makes a mutable object from names and values in turn. */
  static Map<String, Object> object(Object... namesAndValues) {
    var object = new LinkedHashMap<String, Object>();
    for (int at = 0; at < namesAndValues.length; at += 2) {
      object.put((String) namesAndValues[at], namesAndValues[at + 1]);
    }
    return object;
  }

  /** Encoders replace half of a surrogate pair with "?", which would name another key. */
  static String requireUnicode(String text) {
    for (int at = 0; at < text.length(); at++) {
      if (Character.isSurrogate(text.charAt(at))
          && !Character.isSupplementaryCodePoint(text.codePointAt(at++))) {
        throw new InvalidRequestException(
            "keys, names and strings must be valid Unicode, with no lone surrogate; a value may be a byte[]");
      }
    }
    return text;
  }

  static byte[] write(Map<String, ?> object) {
    var bytes = new ByteArrayOutputStream(256);
    try (JsonGenerator out = FACTORY.createGenerator(bytes)) {
      write(out, object);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(JsonGenerator out, Object part) throws IOException {
    if (part == null) {
      out.writeNull();
    } else if (part instanceof String text) {
      out.writeString(requireUnicode(text));
    } else if (part instanceof Value.Text text) {
      out.writeString(text.value());
    } else if (part instanceof Value.Int whole) {
      out.writeNumber(whole.value());
    } else if (part instanceof Value.Real real) {
      out.writeNumber(real.value());
    } else if (part instanceof Value.Bool bool) {
      out.writeBoolean(bool.value());
    } else if (part instanceof Value.Bytes bytes) {
      write(out, object("base64", Base64.getEncoder().encodeToString(bytes.value())));
    } else if (part instanceof Map<?, ?> object) {
      out.writeStartObject();
      for (Map.Entry<?, ?> field : object.entrySet()) {
        out.writeFieldName(requireUnicode((String) field.getKey()));
        write(out, field.getValue());
      }
      out.writeEndObject();
    } else if (part instanceof Collection<?> items) {
      out.writeStartArray();
      for (Object item : items) {
        write(out, item);
      }
      out.writeEndArray();
    } else {
      write(out, Value.of(part));
    }
  }

  /** Throws {@link JsonObject.Malformed} unless the text is one object. */
  static JsonObject parse(byte[] text) {
    return parse(new String(text, StandardCharsets.UTF_8));
  }

  static JsonObject parse(String text) {
    try (JsonParser in = FACTORY.createParser(text)) {
      if (in.nextToken() == JsonToken.START_OBJECT
          && read(in) instanceof JsonObject object
          && in.nextToken() == null) {
        return object;
      }
      throw new JsonObject.Malformed("it is not one JSON object");
    } catch (IOException e) {
      throw new JsonObject.Malformed(e.getMessage());
    }
  }

  private static Object read(JsonParser in) throws IOException {
    return switch (in.currentToken()) {
      case START_OBJECT -> {
        var fields = new LinkedHashMap<String, Object>();
        for (String name; (name = in.nextFieldName()) != null; ) {
          in.nextToken();
          fields.put(name, read(in));
        }
        yield new JsonObject(fields);
      }
      case START_ARRAY -> {
        var items = new ArrayList<Object>();
        while (in.nextToken() != JsonToken.END_ARRAY) {
          items.add(read(in));
        }
        yield items;
      }
      case VALUE_STRING -> in.getText();
      // Only another client's sequence can be too large for a long, and it is unsigned.
      case VALUE_NUMBER_INT -> in.getNumberValue().longValue();
      case VALUE_NUMBER_FLOAT -> in.getDoubleValue();
      case VALUE_TRUE, VALUE_FALSE -> in.getBooleanValue();
      default -> null;
    };
  }
}
