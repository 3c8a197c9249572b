package meridian.client;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * A write or a transaction with its id. However often it is sent, it takes effect at most once.
 * Threads that share one take turns.
 *
 * <p>Until it is answered or garbage collected, the cluster is asked to remember its outcome and
 * those of the client's later requests. So do not keep one for longer than you might send it.
 *
 * @param <T> what it gives once it has taken effect
 */
public final class Request<T> {
  private static final Cleaner CLEANER = Cleaner.create();

  private final Session session;
  private final Call<?> call;
  private final Supplier<T> result;
  private final Duration timeout;
  private final Lock lock = new ReentrantLock();

  /** Lets the cluster forget the request. */
  private final Cleaner.Cleanable reservation;

  /** With a null id, the request gets the session's next. */
  Request(Session session, Call<?> call, RequestId id, Duration timeout, Supplier<T> result) {
    this.session = session;
    this.call = call;
    this.result = result;
    this.timeout = timeout;
    if (id == null) {
      Sequences sequences = session.sequences;
      Sequences.Reserved reserved = sequences.reserve(call.parts.size(), System.nanoTime());
      call.number(reserved.name(), reserved.first(), reserved.settledBelow());
      reservation = CLEANER.register(this, () -> sequences.release(reserved.first()));
    } else {
      call.adopt(id);
      reservation = () -> {};
    }
  }

  /** Like {@link #send(Duration)}, with the timeout of the client that made the request. */
  public T send() {
    return send(timeout);
  }

  /**
   * Sends the request until it is answered or the time is up. After that answer it sends nothing,
   * and gives the same again. A {@linkplain Ack#REGIONAL regional} ack does not count, since it can
   * be lost with its region: the write is sent again, and still takes effect only once.
   *
   * @throws UnknownOutcomeException if it may have taken effect, or may yet. Send it again.
   * @throws TooOldException if the cluster has forgotten its id. Use {@link #findInStream}.
   */
  public T send(Duration timeout) {
    return send(Deadline.after(timeout));
  }

  private T send(Deadline deadline) {
    lock.lock();
    try {
      call.reopenRegional(session.bookmarks.forgettings());
      boolean wasInDoubt = call.isInDoubt();
      RuntimeException obstacle = deliver(deadline);
      if (obstacle != null) {
        call.failRest(obstacle);
      }
      if (call.isAnswered) {
        if (!call.isRegional()) {
          reservation.clean();
        }
        return result.get();
      }
      // A forgotten id says nothing of an earlier send, so the caller must first have heard of the
      // doubt.
      boolean isForgotten = wasInDoubt && obstacle instanceof TooOldException && !call.mayYetRun();
      throw call.isInDoubt() && !isForgotten
          ? new UnknownOutcomeException(this, obstacle)
          : obstacle;
    } finally {
      lock.unlock();
      Reference.reachabilityFence(this);
    }
  }

  /** Gives whatever kept the call from being answered, foreseen or not, or else null. */
  private RuntimeException deliver(Deadline deadline) {
    try {
      return new Delivery(session, call, deadline).run().map(Failure::toException).orElse(null);
    } catch (RuntimeException e) {
      return e;
    }
  }

  /** Sends a request that the caller gets only if its outcome is unknown. */
  T sendOnce(Deadline deadline) {
    try {
      return send(deadline);
    } finally {
      if (!call.isInDoubt()) {
        reservation.clean();
      }
    }
  }

  /** Like {@link #findInStream(Duration)}, with the timeout of the client that made the request. */
  public List<OptionalLong> findInStream() {
    return findInStream(timeout);
  }

  /**
   * Settles a request whose id the cluster has forgotten, by looking for it in the log. The token
   * must be able to read what the request writes.
   *
   * @return the position at which it took effect, or none if it never did: one for each of many
   *     writes, and otherwise just one
   * @throws TooOldException if the stream no longer goes back far enough
   * @throws UnknownOutcomeException if it may yet run, and should be sent again instead
   */
  public List<OptionalLong> findInStream(Duration timeout) {
    lock.lock();
    try {
      if (call.mayYetRun()) {
        throw new UnknownOutcomeException(
            this, new RefusedException("send it again before looking for it"));
      }
      if (call.lookAfter.isEmpty()) {
        throw new InvalidRequestException(
            "only a request whose resend was too old can be looked for");
      }
      return new StreamSearch(session, call, Deadline.after(timeout)).find();
    } finally {
      lock.unlock();
    }
  }
}
