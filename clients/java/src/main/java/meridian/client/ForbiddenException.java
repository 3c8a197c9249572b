package meridian.client;

/** Use a token that allows the request: this one is good, but does not. */
public final class ForbiddenException extends MeridianException {
  private static final long serialVersionUID = 1;

  ForbiddenException(String message) {
    super(message);
  }
}
