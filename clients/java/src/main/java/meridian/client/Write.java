package meridian.client;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What one entry of the log did to one entity. With an {@code asOf} it is only what was asked for,
 * and may have lost on any attribute: see {@link Entity#after}.
 *
 * @param removed whether the whole entity was removed, before the other changes
 * @param erased whether that removal was an erasure, after which a follower should forget whatever
 *     it has kept of the entity's past
 * @param set the attributes that were given values
 * @param unset the attributes that were removed
 * @param asOf a plain write's {@link Update#asOf}, as a number
 * @param setAsOf a transaction's {@link Update#setAsOf}, as a number
 * @param values the whole entity just after the entry, in a watch {@linkplain Filter#withValues
 *     with values}
 */
public record Write(
    String key,
    boolean removed,
    boolean erased,
    Map<String, Value> set,
    Set<String> unset,
    OptionalLong asOf,
    OptionalLong setAsOf,
    Optional<Entity> values) {
  /** Copies the attributes. */
  public Write {
    set = Collections.unmodifiableMap(new LinkedHashMap<>(set));
    unset = unset.isEmpty() ? Set.of() : Collections.unmodifiableSet(new HashSet<>(unset));
  }

  /** Makes one that is no erasure, and has no mark and no values. */
  public Write(String key, boolean removed, Map<String, Value> set, Set<String> unset) {
    this(
        key,
        removed,
        false,
        set,
        unset,
        OptionalLong.empty(),
        OptionalLong.empty(),
        Optional.empty());
  }

  static Write fromJson(String key, JsonObject write) {
    JsonObject values = write.object("set");
    var set = new LinkedHashMap<String, Value>();
    var unset = new HashSet<String>();
    for (String name : values.fields().keySet()) {
      Value value = values.value(name);
      if (value == null) {
        unset.add(name);
      } else {
        set.put(name, value);
      }
    }
    return new Write(
        key,
        write.isTrue("remove"),
        write.isTrue("erased"),
        set,
        unset,
        write.optionalInteger("as_of"),
        write.optionalInteger("set_as_of"),
        write.has("values")
            ? Optional.of(Entity.fromJson(key, write.object("values")))
            : Optional.empty());
  }
}
