package meridian.client;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/**
 * What one entry of the log did to one entity.
 *
 * @param removed whether the whole entity was removed, before the other changes
 * @param set the attributes that were given values
 * @param unset the attributes that were removed
 */
public record Write(String key, boolean removed, Map<String, Value> set, Set<String> unset) {
  /** Copies the attributes. */
  public Write {
    set = Collections.unmodifiableMap(new LinkedHashMap<>(set));
    unset = Set.copyOf(unset);
  }

  static Write fromJson(String key, JsonObject write) {
    JsonObject values = write.object("set");
    var set = new LinkedHashMap<String, Value>();
    var unset = new ArrayList<String>();
    for (String name : values.fields().keySet()) {
      Value value = values.value(name);
      if (value == null) {
        unset.add(name);
      } else {
        set.put(name, value);
      }
    }
    return new Write(
        key, write.isTrue("remove"), set, unset.isEmpty() ? Set.of() : Set.copyOf(unset));
  }
}
