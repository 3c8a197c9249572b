package meridian.client;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;

/** Decide what to do instead: a condition was false, or a write did not suit the stored value. */
public final class DeclinedException extends MeridianException {
  private static final long serialVersionUID = 1;

  /** Why a transaction was declined. */
  public enum Reason {
    /** A condition was false. */
    CONDITION,
    /** A value was not the number or the key that it had to be. */
    WRONG_TYPE,
    /** A sum was too large. */
    OVERFLOW,
    /** The cluster gave a reason that is newer than this client. The message has it. */
    OTHER
  }

  private final long position;
  private final String reason;
  private final int condition;
  private final transient Map<Field, Optional<Value>> found;

  DeclinedException(
      long position, String reason, int condition, Map<Field, Optional<Value>> found) {
    super("the transaction was declined at position " + position + ": " + reason);
    this.position = position;
    this.reason = reason;
    this.condition = condition;
    this.found = Collections.unmodifiableMap(new HashMap<>(found));
  }

  /** Where in the log it was declined. */
  public long position() {
    return position;
  }

  /** Why it was declined. */
  public Reason reason() {
    return switch (reason) {
      case "condition" -> Reason.CONDITION;
      case "wrong_type" -> Reason.WRONG_TYPE;
      case "overflow" -> Reason.OVERFLOW;
      default -> Reason.OTHER;
    };
  }

  /** The index of the condition that failed, if one did. */
  public OptionalInt condition() {
    return condition < 0 ? OptionalInt.empty() : OptionalInt.of(condition);
  }

  /**
   * What the condition or write that failed saw, with an empty value for an absent attribute. The
   * map is empty if the answer to a resend left the values out.
   */
  public Map<Field, Optional<Value>> found() {
    return found;
  }
}
