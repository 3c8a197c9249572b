package meridian.client;

import java.util.Map;
import java.util.Objects;

/**
 * One attribute of one entity, and the conditions that can be made of it. Numbers compare exactly
 * and by value. An absent attribute is unequal to every value, and fails every ordering.
 */
public record Field(String entity, String attribute) {
  /** Checks that neither part is null. */
  public Field {
    Objects.requireNonNull(entity, "entity");
    Objects.requireNonNull(attribute, "attribute");
  }

  /** Holds if the attribute has no value. */
  public Condition isAbsent() {
    return test("present", Value.of(false));
  }

  /** Holds if the attribute has a value. */
  public Condition isPresent() {
    return test("present", Value.of(true));
  }

  /** Holds if the attribute has this {@linkplain Value#of value}. */
  public Condition isEqualTo(Object value) {
    return test("equals", Value.of(value));
  }

  /** Holds if the attribute is absent, or has another {@linkplain Value#of value}. */
  public Condition isNotEqualTo(Object value) {
    return test("not_equals", Value.of(value));
  }

  /** Holds if the attribute is a number below the bound. */
  public Condition isLessThan(Number bound) {
    return test("less_than", Value.of(bound));
  }

  /** Holds if the attribute is a number that is not above the bound. */
  public Condition isAtMost(Number bound) {
    return test("at_most", Value.of(bound));
  }

  /** Holds if the attribute is a number above the bound. */
  public Condition isGreaterThan(Number bound) {
    return test("greater_than", Value.of(bound));
  }

  /** Holds if the attribute is a number that is not below the bound. */
  public Condition isAtLeast(Number bound) {
    return test("at_least", Value.of(bound));
  }

  Condition test(String name, Value operand) {
    Map<String, Object> json = toJson();
    json.put(name, operand);
    return new Condition(json);
  }

  Map<String, Object> toJson() {
    return Json.object("entity", entity, "attribute", attribute);
  }
}
