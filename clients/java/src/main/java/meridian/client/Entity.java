package meridian.client;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * An entity's key, and some or all of its attributes. One that does not exist has none.
 *
 * @param marks the {@link Update#asOf} or {@link Update#setAsOf} of the write that set each
 *     attribute, if that had one. A scan or a watch with marks also has those of removed
 *     attributes. A transaction's reads have none.
 */
public record Entity(String key, Map<String, Value> attributes, Map<String, Long> marks) {
  /** Copies the attributes and the marks. */
  public Entity {
    attributes = Collections.unmodifiableMap(new LinkedHashMap<>(attributes));
    // Map.copyOf takes quadratic time over short names, whose hashes lie close together.
    marks = marks.isEmpty() ? Map.of() : Collections.unmodifiableMap(new HashMap<>(marks));
  }

  /** Makes one that has no marks. */
  public Entity(String key, Map<String, Value> attributes) {
    this(key, attributes, Map.of());
  }

  /** The attribute's value, unless it is absent. */
  public Optional<Value> get(String attribute) {
    return Optional.ofNullable(attributes.get(attribute));
  }

  /**
   * The entity as its next write leaves it. This must be the whole entity with all of its marks, as
   * the snapshot of a watch {@linkplain Filter#withMarks with marks} gives it.
   */
  public Entity after(Write write) {
    var values = new LinkedHashMap<String, Value>(write.removed() ? Map.of() : attributes);
    var newMarks = new HashMap<String, Long>(write.removed() ? Map.of() : marks);
    OptionalLong mark = write.asOf().isPresent() ? write.asOf() : write.setAsOf();
    Stream.concat(write.set().keySet().stream(), write.unset().stream())
        .filter(name -> write.asOf().orElse(Long.MAX_VALUE) >= newMarks.getOrDefault(name, 0L))
        .forEach(
            name -> {
              values.compute(name, (unused, old) -> write.set().get(name));
              newMarks.compute(name, (unused, old) -> mark.isPresent() ? mark.getAsLong() : null);
            });
    return new Entity(key, values, newMarks);
  }

  static Entity fromJson(String key, JsonObject cells) {
    var attributes = new LinkedHashMap<String, Value>();
    var marks = new HashMap<String, Long>();
    for (String name : cells.fields().keySet()) {
      JsonObject cell = cells.object(name);
      if (cell.has("value")) {
        attributes.put(name, cell.value("value"));
      }
      cell.optionalInteger("as_of").ifPresent(mark -> marks.put(name, mark));
    }
    return new Entity(key, attributes, marks);
  }

  static List<Entity> allFromJson(JsonObject entities) {
    return entities.fields().keySet().stream()
        .map(key -> fromJson(key, entities.object(key)))
        .toList();
  }

  /** Joins two parts of an entity that was too large for one page. */
  Entity joinedWith(Entity rest) {
    var all = new LinkedHashMap<>(attributes);
    all.putAll(rest.attributes);
    var allMarks = new HashMap<>(marks);
    allMarks.putAll(rest.marks);
    return new Entity(key, all, allMarks);
  }
}
