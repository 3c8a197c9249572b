package meridian.client;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * What an attribute holds. Values are immutable, and are equal only if they are of one kind: the
 * integer 1 is not the float 1.0, though conditions and searches compare numbers by value.
 */
public sealed interface Value {
  /** A string. Half of a surrogate pair is not Unicode, and is refused. */
  record Text(String value) implements Value {
    /** Checks that the string is valid Unicode. */
    public Text {
      Json.requireUnicode(value);
    }

    @Override
    public String toString() {
      return value;
    }
  }

  /** An exact 64-bit integer. */
  record Int(long value) implements Value {
    @Override
    public String toString() {
      return Long.toString(value);
    }
  }

  /** A finite 64-bit float. */
  record Real(double value) implements Value {
    /** Refuses NaN and the infinities, which the cluster cannot store. */
    public Real {
      if (!Double.isFinite(value)) {
        throw new InvalidRequestException("a float must be finite, and " + value + " is not");
      }
    }

    @Override
    public String toString() {
      return Double.toString(value);
    }
  }

  /** A boolean. */
  record Bool(boolean value) implements Value {
    @Override
    public String toString() {
      return Boolean.toString(value);
    }
  }

  /** Bytes, which are copied on the way in and on the way out. */
  record Bytes(byte[] value) implements Value {
    /** Copies the array. */
    public Bytes {
      value = value.clone();
    }

    @Override
    public byte[] value() {
      return value.clone();
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Bytes bytes && Arrays.equals(value, bytes.value);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(value);
    }

    @Override
    public String toString() {
      return "0x" + HexFormat.of().formatHex(value);
    }
  }

  /**
   * Converts a {@code String}, {@code Long}, {@code Integer}, {@code Short}, {@code Byte}, {@code
   * Double}, {@code Float}, {@code Boolean} or {@code byte[]}. A {@code Value} is returned as it
   * is. Every method that takes a value as an {@code Object} converts it in this way.
   *
   * @throws InvalidRequestException for anything else, null included
   */
  static Value of(Object given) {
    if (given instanceof Value value) {
      return value;
    } else if (given instanceof String text) {
      return new Text(text);
    } else if (given instanceof Long
        || given instanceof Integer
        || given instanceof Short
        || given instanceof Byte) {
      return new Int(((Number) given).longValue());
    } else if (given instanceof Double || given instanceof Float) {
      return new Real(((Number) given).doubleValue());
    } else if (given instanceof Boolean bool) {
      return new Bool(bool);
    } else if (given instanceof byte[] bytes) {
      return new Bytes(bytes);
    } else if (given == null) {
      throw new InvalidRequestException(
          "null is not a value; use Update.unset to remove an attribute, and Field.isAbsent to test for none");
    }
    throw new InvalidRequestException(
        "a value is a string, a long, a double, a boolean or bytes, and not a "
            + given.getClass().getName());
  }

  /**
   * The string. Like the other accessors, it throws {@link ClassCastException} for another kind.
   */
  default String asText() {
    return ((Text) this).value();
  }

  /** The integer. A float is not converted. */
  default long asLong() {
    return ((Int) this).value();
  }

  /** The float, or the float that is nearest to the integer. */
  default double asDouble() {
    return this instanceof Int whole ? whole.value() : ((Real) this).value();
  }

  /** The boolean. */
  default boolean asBoolean() {
    return ((Bool) this).value();
  }

  /** A copy of the bytes. */
  default byte[] asBytes() {
    return ((Bytes) this).value();
  }
}
