package meridian.client;

/**
 * Why a call failed. Every kind means that the call had no effect, except {@link
 * UnknownOutcomeException}, and a {@link TooOldException} from {@link Request#send}.
 */
public abstract sealed class MeridianException extends RuntimeException
    permits DeclinedException,
        ForbiddenException,
        InvalidRequestException,
        RetryLaterException,
        TooOldException,
        UnauthenticatedException,
        UnknownOutcomeException {
  private static final long serialVersionUID = 1;

  MeridianException(String message) {
    super(message);
  }
}
