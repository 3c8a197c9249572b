package meridian.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/** An object in an answer. A field that is null counts as missing. */
record JsonObject(Map<String, Object> fields) {
  private static final JsonObject EMPTY = new JsonObject(Map.of());

  /** The text is not JSON, or a field is missing or of the wrong type. */
  static final class Malformed extends RuntimeException {
    private static final long serialVersionUID = 1;

    Malformed(String message) {
      super(message);
    }
  }

  boolean has(String name) {
    return fields.get(name) != null;
  }

  String text(String name) {
    return as(String.class, name, fields.get(name));
  }

  Optional<String> optionalText(String name) {
    return has(name) ? Optional.of(text(name)) : Optional.empty();
  }

  long integer(String name) {
    return as(Long.class, name, fields.get(name));
  }

  OptionalLong optionalInteger(String name) {
    return has(name) ? OptionalLong.of(integer(name)) : OptionalLong.empty();
  }

  Optional<Instant> optionalTime(String name) {
    try {
      return optionalText(name).map(Instant::parse);
    } catch (java.time.DateTimeException e) {
      throw new Malformed(e.getMessage());
    }
  }

  boolean isTrue(String name) {
    return has(name) && as(Boolean.class, name, fields.get(name));
  }

  /** A missing object is an empty one. */
  JsonObject object(String name) {
    return has(name) ? as(JsonObject.class, name, fields.get(name)) : EMPTY;
  }

  /** A missing list is an empty one. */
  <T> List<T> list(String name, Class<T> type) {
    var items = new ArrayList<T>();
    if (has(name)) {
      for (Object item : as(List.class, name, fields.get(name))) {
        items.add(as(type, name, item));
      }
    }
    return items;
  }

  List<JsonObject> objects(String name) {
    return list(name, JsonObject.class);
  }

  /** Gives null for an absent attribute. */
  Value value(String name) {
    Object value = fields.get(name);
    try {
      if (value instanceof JsonObject wrapped) {
        return new Value.Bytes(Base64.getDecoder().decode(wrapped.text("base64")));
      }
      return value == null ? null : Value.of(value);
    } catch (IllegalArgumentException | InvalidRequestException e) {
      throw new Malformed(e.getMessage());
    }
  }

  private static <T> T as(Class<T> type, String name, Object value) {
    if (!type.isInstance(value)) {
      throw new Malformed("\"" + name + "\" is missing, or of the wrong type");
    }
    return type.cast(value);
  }
}
