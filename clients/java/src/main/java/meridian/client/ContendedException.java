package meridian.client;

/** A transaction ran out of attempts or of time, because others kept writing what it read. */
public final class ContendedException extends RetryLaterException {
  private static final long serialVersionUID = 1;

  ContendedException(String message) {
    super(message);
  }
}
