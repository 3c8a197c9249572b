package meridian.client;

/**
 * No gateway took the call before its timeout, or before its thread was interrupted. An interrupted
 * thread stays interrupted.
 */
public final class RefusedException extends RetryLaterException {
  private static final long serialVersionUID = 1;

  RefusedException(String message) {
    super(message);
  }
}
