package meridian.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;

/** Some entities as they were at one position, by key. */
public record Snapshot(long position, Map<String, Entity> entities) {
  /** Copies the entities. */
  public Snapshot {
    entities = Collections.unmodifiableMap(new LinkedHashMap<>(entities));
  }

  /**
   * One of the entities that were read.
   *
   * @throws NoSuchElementException if the read did not ask for this key
   */
  public Entity get(String key) {
    Entity entity = entities.get(key);
    if (entity == null) {
      throw new NoSuchElementException(key + " was not among the keys that were read");
    }
    return entity;
  }

  static Snapshot fromJson(JsonObject answer) {
    var entities = new LinkedHashMap<String, Entity>();
    Entity.allFromJson(answer.object("entities"))
        .forEach(entity -> entities.put(entity.key(), entity));
    return new Snapshot(answer.integer("position"), entities);
  }
}
