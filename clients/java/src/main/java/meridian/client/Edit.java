package meridian.client;

/** One change to one attribute. */
sealed interface Edit {
  String attribute();

  /** A null value removes the attribute. */
  record Assign(String attribute, Value value) implements Edit {}

  record Add(String attribute, Value amount) implements Edit {}

  record Copy(String attribute, Field source) implements Edit {}
}
