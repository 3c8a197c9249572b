package meridian.client;

import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalLong;

/**
 * An error as a gateway sends it. It speaks only of the send that it answers, unless {@code
 * inEverySend} or {@code asAWhole} says that the request itself is at fault.
 *
 * @param lookAfter where to look in the stream for a request whose id has been forgotten
 * @param isRegionWide whether the cause is the whole region, and not the gateway
 */
record Failure(
    Code code,
    String message,
    Duration retryAfter,
    OptionalLong lookAfter,
    TooOldException.Kept kept,
    boolean inEverySend,
    boolean asAWhole,
    boolean isRegionWide) {
  private static final long LONGEST_RETRY_AFTER_MILLIS = Duration.ofDays(1).toMillis();

  enum Code {
    INVALID(400, 404, 405),
    UNAUTHENTICATED(401),
    FORBIDDEN(403),
    TOO_OLD(410),
    REFUSED(429, 503),
    UNKNOWN(504);

    private final int[] statuses;

    Code(int... statuses) {
      this.statuses = statuses;
    }

    boolean comesWith(int status) {
      return Arrays.stream(statuses).anyMatch(it -> it == status);
    }

    /** A code from a later release says nothing that this one can rely on. */
    static Code named(String name) {
      return Arrays.stream(values())
          .filter(it -> it.name().equalsIgnoreCase(name))
          .findAny()
          .orElse(UNKNOWN);
    }
  }

  static Failure of(Code code, String message) {
    return new Failure(
        code, message, Duration.ZERO, OptionalLong.empty(), null, false, false, false);
  }

  static Failure fromJson(JsonObject error) {
    JsonObject kept = error.object("kept");
    return new Failure(
        Code.named(error.text("code")),
        error.optionalText("message").orElse(""),
        Duration.ofMillis(
            Math.min(
                error.optionalInteger("retry_after_ms").orElse(0), LONGEST_RETRY_AFTER_MILLIS)),
        error.optionalInteger("look_after"),
        error.has("kept")
            ? new TooOldException.Kept(kept.integer("oldest"), kept.integer("newest"))
            : null,
        error.isTrue("in_every_send"),
        error.isTrue("as_a_whole"),
        error.isTrue("region_wide"));
  }

  /** Whether sending the same again would get the same. */
  boolean isFinal() {
    return code != Code.REFUSED && code != Code.UNKNOWN;
  }

  boolean isForgottenId() {
    return code == Code.TOO_OLD && lookAfter.isPresent();
  }

  /** What to throw for a call that is known to have had no effect. */
  MeridianException toException() {
    return switch (code) {
      case INVALID -> new InvalidRequestException(message);
      case UNAUTHENTICATED -> new UnauthenticatedException(message);
      case FORBIDDEN -> new ForbiddenException(message);
      case TOO_OLD -> new TooOldException(message, kept);
      case REFUSED, UNKNOWN -> new RefusedException(message);
    };
  }
}
