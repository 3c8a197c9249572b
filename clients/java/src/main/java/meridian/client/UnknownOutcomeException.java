package meridian.client;

/**
 * Send {@link #request()} again: a write or a transaction may have taken effect, or may yet.
 *
 * <p><b>Do not make the original call again.</b> It would get a new id, and could take effect
 * twice. The message says what ended the last try. An interrupted thread stays interrupted.
 */
public final class UnknownOutcomeException extends MeridianException {
  private static final long serialVersionUID = 1;

  private final transient Request<?> request;

  UnknownOutcomeException(Request<?> request, RuntimeException cause) {
    super("the request may yet take effect: " + cause.getMessage());
    this.request = request;
    // Code that looks among the causes must not find one there that says "no effect".
    if (!(cause instanceof MeridianException)) {
      initCause(cause);
    }
  }

  /** The request. Sending it returns or throws what the original call would have. */
  public Request<?> request() {
    return request;
  }
}
