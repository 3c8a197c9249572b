package meridian.client;

import java.util.Optional;

/**
 * Start again from a later position: the cluster no longer keeps this one.
 *
 * <p>From {@link Request#send} it means instead that the cluster has forgotten the request's id.
 * The request can no longer run, and {@link Request#findInStream} says whether it ever did.
 */
public final class TooOldException extends MeridianException {
  private static final long serialVersionUID = 1;

  /** The positions that can still be read, with both ends included. */
  public record Kept(long oldest, long newest) implements java.io.Serializable {}

  private final Kept kept;

  TooOldException(String message, Kept kept) {
    super(message);
    this.kept = kept;
  }

  /** The positions that can still be read, if it was a position that was too old. */
  public Optional<Kept> kept() {
    return Optional.ofNullable(kept);
  }
}
