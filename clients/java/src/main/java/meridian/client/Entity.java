package meridian.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** An entity's key, and some or all of its attributes. One that does not exist has none. */
public record Entity(String key, Map<String, Value> attributes) {
  /** Copies the attributes. */
  public Entity {
    attributes = Collections.unmodifiableMap(new LinkedHashMap<>(attributes));
  }

  /** The attribute's value, unless it is absent. */
  public Optional<Value> get(String attribute) {
    return Optional.ofNullable(attributes.get(attribute));
  }

  static Entity fromJson(String key, JsonObject cells) {
    var attributes = new LinkedHashMap<String, Value>();
    cells
        .fields()
        .keySet()
        .forEach(name -> attributes.put(name, cells.object(name).value("value")));
    return new Entity(key, attributes);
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
    return new Entity(key, all);
  }
}
