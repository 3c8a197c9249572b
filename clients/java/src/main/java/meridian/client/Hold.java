package meridian.client;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Keeps a client quiet while a region is closed: cut off, catching up, or out of reach.
 *
 * <p>The calls that the region would refuse go to another if they may, or wait at the client. After
 * each pause one of them is sent, to find out whether the region has opened. So a closed region
 * hears from a client once in each pause, and a call that was never sent is known to have had no
 * effect.
 */
final class Hold {
  /** The pause between attempts to reach another region while the call's own is closed. */
  private static final Duration DETOUR_PAUSE = Duration.ofSeconds(1);

  /** Null while nothing is held. */
  private Deadline until;

  private Duration pause;
  private String why;

  /**
   * Why the region is taken to be closed, if it is. That lapses once no call has wanted the last
   * turn. None is waiting then, and what was known is out of date.
   */
  synchronized Optional<String> reason() {
    boolean isInForce = until != null && until.nanosLeft() + pause.toNanos() > 0;
    return isInForce ? Optional.of(why) : Optional.empty();
  }

  /** Notes a refusal that every gateway of the region would give. */
  synchronized void closed(Duration retryAfter, String reason) {
    pause = retryAfter;
    why = reason;
    beginPause();
  }

  /** Notes that a call which was sent while its own region was closed got no answer. */
  synchronized void unreachable(String reason) {
    if (reason().isEmpty()) {
      closed(DETOUR_PAUSE, reason);
    }
  }

  synchronized void opened() {
    until = null;
  }

  /**
   * Gives zero if one call may be sent now, and otherwise the nanoseconds after which it should ask
   * again. Each draws its own wait, so that they do not all go at once when the region opens.
   */
  synchronized long takeTurn() {
    if (reason().isEmpty()) {
      return 0;
    }
    long left = until.nanosLeft();
    if (left <= 0) {
      beginPause();
      return 0;
    }
    double share = ThreadLocalRandom.current().nextDouble(0.1, 1);
    return Math.min(left, 1 + (long) (share * Backoff.after(0, pause)));
  }

  private void beginPause() {
    until = Deadline.after(Duration.ofNanos(Backoff.after(0, pause)));
  }
}
