package meridian.client;

import java.util.List;
import java.util.Map;

/** A test that is made where a transaction commits, so that it is never stale. It is immutable. */
public final class Condition {
  private final Map<String, Object> json;

  Condition(Map<String, Object> json) {
    this.json = json;
  }

  /** Starts a condition, as in {@code when("slot/8", "holder").isAbsent()}. */
  public static Field when(String entity, String attribute) {
    return new Field(entity, attribute);
  }

  /** Holds if each of the conditions does. */
  public static Condition all(Condition... conditions) {
    return new Condition(Json.object("all", toJson(List.of(conditions))));
  }

  /** Holds if at least one of the conditions does. */
  public static Condition any(Condition... conditions) {
    return new Condition(Json.object("any", toJson(List.of(conditions))));
  }

  /** The same test, of what the transaction's first writes leave. */
  Condition afterWrites(int count) {
    return count == 0
        ? this
        : new Condition(Json.object("all", List.of(json), "after_writes", count));
  }

  static List<Map<String, Object>> toJson(List<Condition> conditions) {
    return conditions.stream().map(condition -> condition.json).toList();
  }

  @Override
  public String toString() {
    return json.toString();
  }
}
