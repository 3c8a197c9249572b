package meridian.client;

/**
 * Send {@link #request()} again: a write or a transaction may have taken effect, or may yet.
 *
 * <p><b>Do not make the original call again.</b> It would get a new id, and could take effect
 * twice. An interrupted thread stays interrupted.
 */
public final class UnknownOutcomeException extends MeridianException {
  private static final long serialVersionUID = 1;

  private final transient Request<?> request;
  private final RuntimeException obstacle;

  UnknownOutcomeException(Request<?> request, RuntimeException obstacle) {
    super("the request may yet take effect: " + obstacle.getMessage());
    this.request = request;
    this.obstacle = obstacle;
    // Code that looks among the causes must not find one there that says "no effect".
    if (!(obstacle instanceof MeridianException)) {
      initCause(obstacle);
    }
  }

  /** The request. Sending it returns or throws what the original call would have. */
  public Request<?> request() {
    return request;
  }

  /**
   * What ended the last try, such as a token that must be replaced first. It says nothing about
   * whether the request took effect.
   */
  public RuntimeException obstacle() {
    return obstacle;
  }
}
