package meridian.client;

/** Make the same call again later. It had no effect, and its obstacle is one that passes. */
public abstract sealed class RetryLaterException extends MeridianException
    permits ContendedException, RefusedException {
  private static final long serialVersionUID = 1;

  RetryLaterException(String message) {
    super(message);
  }
}
