package meridian.client;

/** Get a new token, and pass it to {@link Meridian#setToken}: this one is missing or no good. */
public final class UnauthenticatedException extends MeridianException {
  private static final long serialVersionUID = 1;

  UnauthenticatedException(String message) {
    super(message);
  }
}
