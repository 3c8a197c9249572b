package meridian.client;

import java.util.HashMap;
import java.util.Map;

/**
 * Which entities a watch follows, and what it is told of them. It is immutable.
 *
 * <p>Without {@link #withValues} or {@link #withMarks}, a watch throws an {@link
 * InvalidRequestException} at the first write that has an {@link Update#asOf}, which may have lost.
 */
public final class Filter {
  /** The watch's parameters. */
  final Map<String, String> parameters;

  private Filter(Map<String, String> parameters) {
    parameters.values().forEach(Json::requireUnicode);
    this.parameters = parameters;
  }

  /** Passes every entity. */
  public static Filter all() {
    return new Filter(Map.of());
  }

  /** Passes the entity with this key. */
  public static Filter key(String key) {
    if (key.isEmpty()) {
      throw new InvalidRequestException("a key cannot be empty");
    }
    return new Filter(Map.of("entity", key));
  }

  /** Passes the entities whose keys start with this. */
  public static Filter prefix(String prefix) {
    return prefix.isEmpty() ? all() : new Filter(Map.of("prefix", prefix));
  }

  /** Passes only one of {@code count} equal shares of these entities. The first has index 0. */
  public Filter share(int index, int count) {
    if (index < 0 || index >= count) {
      throw new InvalidRequestException("there is no share " + index + " of " + count);
    }
    return with("share", index + "/" + count);
  }

  /** Has each write come with the {@linkplain Write#values state} in which it leaves its entity. */
  public Filter withValues() {
    return with("values", "true");
  }

  /**
   * Says that the follower knows that a write may have lost, as {@link Entity#after} does. A
   * snapshot then also has the marks of removed attributes, and entities that have only those.
   */
  public Filter withMarks() {
    return with("marks", "true");
  }

  private Filter with(String name, String value) {
    var all = new HashMap<>(parameters);
    all.put(name, value);
    return new Filter(all);
  }

  /** A key that whoever may follow these entities may read. */
  String readableKey() {
    return parameters.getOrDefault("entity", parameters.getOrDefault("prefix", "-"));
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Filter filter && parameters.equals(filter.parameters);
  }

  @Override
  public int hashCode() {
    return parameters.hashCode();
  }

  @Override
  public String toString() {
    return parameters.toString();
  }
}
