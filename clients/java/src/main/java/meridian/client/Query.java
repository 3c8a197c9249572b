package meridian.client;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * A search, which matches the entities that pass all of its tests. It is immutable: each method
 * returns a new query. Values are converted by {@link Value#of}.
 */
public final class Query {
  /** For each attribute, a value or an object of tests. */
  private final Map<String, Object> tests;

  private final Map<String, Object> options;

  private Query(Map<String, Object> tests, Map<String, Object> options) {
    this.tests = tests;
    this.options = options;
  }

  /** Starts a query. It needs at least a test, some text or a sort. */
  public static Query where() {
    return new Query(Map.of(), Map.of());
  }

  /** An indexed attribute has this value. */
  public Query equalTo(String attribute, Object value) {
    return withOnlyTest(attribute, Value.of(value));
  }

  /** An indexed attribute has one of these values. */
  public Query anyOf(String attribute, Collection<?> values) {
    return withTest(attribute, "any_of", values.stream().map(Value::of).toList());
  }

  /** An ordered attribute is below the bound. */
  public Query lessThan(String attribute, Object bound) {
    return withTest(attribute, "less_than", Value.of(bound));
  }

  /** An ordered attribute is not above the bound. */
  public Query atMost(String attribute, Object bound) {
    return withTest(attribute, "at_most", Value.of(bound));
  }

  /** An ordered attribute is above the bound. */
  public Query greaterThan(String attribute, Object bound) {
    return withTest(attribute, "greater_than", Value.of(bound));
  }

  /** An ordered attribute is not below the bound. */
  public Query atLeast(String attribute, Object bound) {
    return withTest(attribute, "at_least", Value.of(bound));
  }

  /** Each of these words is in some text attribute. */
  public Query hasWords(String words) {
    Object earlier = options.get("text");
    return withOption("text", earlier == null ? words : earlier + " " + words);
  }

  /** Sorts by an ordered attribute. Hits that lack it come last, and ties go by key. */
  public Query sortBy(String attribute) {
    return withOption("sort", Map.of("attribute", attribute));
  }

  /** Like {@link #sortBy}, from the greatest value to the least. */
  public Query sortByDescending(String attribute) {
    return withOption("sort", Map.of("attribute", attribute, "descending", true));
  }

  /** Reads these attributes of each hit. By default a hit has only its key. */
  public Query select(String... attributes) {
    return withOption("attributes", List.of(attributes));
  }

  /** Has each page give the {@linkplain Page#total() number of hits} in all pages. */
  public Query withTotal() {
    return withOption("count", true);
  }

  private Query withOnlyTest(String attribute, Value value) {
    if (tests.containsKey(attribute)) {
      throw testedTwice(attribute);
    }
    return new Query(with(tests, attribute, value), options);
  }

  private Query withTest(String attribute, String name, Object operand) {
    if (tests.getOrDefault(attribute, Map.of()) instanceof Map<?, ?> earlier
        && !earlier.containsKey(name)) {
      var all = new LinkedHashMap<Object, Object>(earlier);
      all.put(name, operand);
      return new Query(with(tests, attribute, all), options);
    }
    throw testedTwice(attribute);
  }

  private static InvalidRequestException testedTwice(String attribute) {
    return new InvalidRequestException(
        "the query already tests " + attribute + "; only different bounds can be combined");
  }

  private Query withOption(String name, Object value) {
    return new Query(tests, with(options, name, value));
  }

  private static Map<String, Object> with(Map<String, Object> object, String name, Object value) {
    var all = new LinkedHashMap<>(object);
    all.put(Objects.requireNonNull(name), Objects.requireNonNull(value));
    return all;
  }

  Map<String, Object> toJson() {
    return with(options, "where", tests);
  }

  @Override
  public String toString() {
    return toJson().toString();
  }
}
