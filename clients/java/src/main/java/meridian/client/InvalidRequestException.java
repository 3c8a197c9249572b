package meridian.client;

/** Fix the request: it can never succeed as it is. */
public final class InvalidRequestException extends MeridianException {
  private static final long serialVersionUID = 1;

  InvalidRequestException(String message) {
    super(message);
  }
}
