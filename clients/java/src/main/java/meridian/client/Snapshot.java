package meridian.client;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NoSuchElementException;

/**
 * Some entities as they were at one position, by key.
 *
 * @param redacted whether it is from before a purge, so that entities which have been erased since
 *     may be missing
 */
public record Snapshot(long position, Map<String, Entity> entities, boolean redacted) {
  /** Copies the entities. */
  public Snapshot {
    entities = Collections.unmodifiableMap(new LinkedHashMap<>(entities));
  }

  /** One that is not redacted. */
  public Snapshot(long position, Map<String, Entity> entities) {
    this(position, entities, false);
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
    return new Snapshot(answer.integer("position"), entities, answer.isTrue("redacted"));
  }
}
