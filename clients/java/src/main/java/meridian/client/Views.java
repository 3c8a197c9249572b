package meridian.client;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** What a transaction has of each entity. Wherever attributes are named, none means all. */
final class Views {
  /** What it has of one entity. A null value is known to be absent. */
  static final class View {
    final Map<String, Value> values = new HashMap<>();
    boolean isWhole;

    void learn(List<String> attributes, Map<String, Value> found) {
      if (attributes.isEmpty()) {
        isWhole = true;
        values.putAll(found);
      }
      attributes.forEach(name -> values.put(name, found.get(name)));
    }

    private boolean isUnchangedIn(View later) {
      var names = new HashSet<>(values.keySet());
      if (isWhole) {
        names.addAll(later.values.keySet());
      }
      return names.stream()
          .allMatch(name -> Objects.equals(values.get(name), later.values.get(name)));
    }
  }

  final Map<String, View> byKey = new LinkedHashMap<>();

  View of(String key) {
    return byKey.computeIfAbsent(key, unused -> new View());
  }

  boolean cover(String key, List<String> attributes) {
    View view = byKey.get(key);
    return view != null
        && (view.isWhole
            || (!attributes.isEmpty() && view.values.keySet().containsAll(attributes)));
  }

  boolean cover(Field field) {
    return cover(field.entity(), List.of(field.attribute()));
  }

  void correct(Verdict.Found conflict) {
    if (conflict.attribute() == null) {
      of(conflict.entity()).values.replaceAll((name, value) -> null);
    } else if (cover(conflict.field())) {
      of(conflict.entity()).values.put(conflict.attribute(), conflict.value());
    }
  }

  boolean areUnchangedIn(Views later) {
    return byKey.entrySet().stream()
        .allMatch(it -> it.getValue().isUnchangedIn(later.of(it.getKey())));
  }
}
