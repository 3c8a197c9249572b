package meridian.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.BaseStream;

/**
 * Runs one transaction's function until it commits.
 *
 * <p>A rejection at position C lists every attribute that was read and has since been written, with
 * its value at C. So what the function read, corrected by that list, is the snapshot at C, and the
 * next run starts from that without asking a store.
 *
 * <p>A run with nothing to commit is checked by reading the same again, at the latest position. If
 * anything differs, the next run starts from there, and needs no check.
 *
 * <p>A run that has seen pending values is checked by a transaction, however it ends. That follows
 * their writers into the log, and lets their chain go on.
 *
 * <p>The first pipelined run on a hot attribute is a rehearsal. What it writes is not sent, but is
 * announced with the next run's reads, so that other callers need not wait for that run.
 */
final class Transactor<T, E extends Exception> {
  /** Later runs take no pending values, so that others' failures cannot use up the attempts. */
  private static final int PIPELINED_RUNS = 6;

  private static final ThreadLocal<Boolean> IS_IN_FUNCTION = new ThreadLocal<>();

  /** A function that returns one of these may have left its reads and writes for later. */
  private static final List<Class<?>> DEFERRED_WORK =
      List.of(
          Future.class,
          CompletionStage.class,
          Flow.Publisher.class,
          BaseStream.class,
          Iterator.class,
          Runnable.class,
          Callable.class,
          Supplier.class);

  /** The same, for Reactor's and RxJava's types, on which the client does not depend. */
  private static final List<String> REACTIVE_PACKAGES =
      List.of("org.reactivestreams.", "io.reactivex.");

  private final Session session;
  private final TransactionFunction<T, E> function;
  private final List<TransactOption> options;
  private final Duration timeout;
  private final Deadline deadline;
  private final Anchor anchor = new Anchor();
  private int runs;

  /** What a pipelined read says. */
  private Map<String, Object> pipelining = Map.of("pipelined", true, "may_rehearse", true);

  /** What the current run reads, or the next one once the current one has proved stale. */
  private ReadSet reads;

  Transactor(
      Session session,
      TransactionFunction<T, E> function,
      List<TransactOption> options,
      Duration timeout) {
    this.session = session;
    this.function = function;
    this.options = options;
    this.timeout = timeout;
    this.deadline = Deadline.after(timeout);
  }

  /** Whether this thread is running a transaction's function. */
  static boolean isInFunction() {
    return IS_IN_FUNCTION.get() != null;
  }

  Transacted<T> run(int attempts) throws E {
    session.requireOpen();
    startAfresh(false);
    do {
      Optional<Transacted<T>> ended = runOnce(runs + 1 < attempts);
      if (ended.isPresent()) {
        return ended.get();
      }
    } while (runs < attempts && !deadline.hasPassed());
    throw new ContendedException("the transaction did not commit in " + runs + " attempts");
  }

  /** A rejection may have brought the caller its turn, and then there is nobody to wait for. */
  private void startAfresh(boolean wasRejected) {
    boolean mayAssume =
        options.contains(TransactOption.PIPELINED) && !wasRejected && runs < PIPELINED_RUNS;
    reads = new ReadSet(session, anchor, deadline, mayAssume ? pipelining : Map.of());
  }

  /** Like the other steps, this gives nothing if the function is to be run again. */
  private Optional<Transacted<T>> runOnce(boolean mayRunAgain) throws E {
    runs++;
    var writes = new WriteSet(reads);
    T value;
    try {
      value =
          callFunction(new Transaction(reads, writes, options.contains(TransactOption.PIPELINED)));
    } catch (Exception | Error thrown) {
      if (thrown instanceof InterruptedException
          || thrown instanceof OutOfMemoryError
          || failureStands(thrown)) {
        throw thrown;
      }
      return Optional.empty();
    }
    Optional<Class<?>> deferred = deferredWorkIn(value);
    if (deferred.isPresent()) {
      throw new InvalidRequestException(
          "the transaction's function returned a "
              + deferred.get().getName()
              + ", whose work may not have been done, so nothing was written; finish the work before returning");
    }
    if (reads.isRehearsal && !writes.isEmpty() && mayRunAgain) {
      pipelining = Map.of("pipelined", true, "announced", writes.announcement());
      startAfresh(false);
      return Optional.empty();
    }
    return writes.isEmpty() ? check(value) : commit(value, writes);
  }

  private T callFunction(Transaction tx) throws E {
    Boolean wasInFunction = IS_IN_FUNCTION.get();
    IS_IN_FUNCTION.set(true);
    T value;
    RuntimeException failure;
    try {
      value = function.run(tx);
    } finally {
      IS_IN_FUNCTION.set(wasInFunction);
      failure = tx.end();
    }
    if (failure != null) {
      throw failure;
    }
    return value;
  }

  /** Looks at the value, and for futures inside a collection or an array. */
  private static Optional<Class<?>> deferredWorkIn(Object value) {
    if (value != null && isDeferredWork(value.getClass())) {
      return Optional.of(value.getClass());
    }
    Collection<?> inside = value instanceof Collection<?> items ? items : List.of();
    if (value instanceof Map<?, ?> map) {
      inside = map.values();
    } else if (value instanceof Object[] array) {
      inside = Arrays.asList(array);
    }
    return inside.stream()
        .filter(it -> it instanceof Future || it instanceof CompletionStage)
        .findAny()
        .map(Object::getClass);
  }

  private static boolean isDeferredWork(Class<?> type) {
    return type != null
        && (DEFERRED_WORK.contains(type)
            || REACTIVE_PACKAGES.stream().anyMatch(type.getName()::startsWith)
            || isDeferredWork(type.getSuperclass())
            || Arrays.stream(type.getInterfaces()).anyMatch(Transactor::isDeferredWork));
  }

  /** Whether the function would have thrown this on fresh values too. */
  private boolean failureStands(Throwable thrown) {
    ReadSet ended = reads;
    boolean isFailedFetch = ended.failedFetch != null && isCausedBy(thrown, ended.failedFetch);
    boolean needsCheck =
        !isFailedFetch || isDisallowed(ended.failedFetch) || !ended.assumptions().isEmpty();
    try {
      if (needsCheck && check(null).isEmpty()) {
        return false;
      }
    } catch (MeridianException failedCheck) {
      failedCheck.addSuppressed(thrown);
      throw failedCheck;
    }
    if (isFailedFetch && ended.hasLostSnapshot()) {
      startAfresh(false);
      return false;
    }
    return true;
  }

  private static boolean isCausedBy(Throwable thrown, Throwable cause) {
    Set<Throwable> visited = Collections.newSetFromMap(new IdentityHashMap<>());
    while (thrown != null && visited.add(thrown)) {
      thrown = thrown.getCause();
    }
    return visited.contains(cause);
  }

  /** Whether a call had no effect because of what it asked for. */
  private static boolean isDisallowed(MeridianException failure) {
    return failure instanceof InvalidRequestException || failure instanceof ForbiddenException;
  }

  /** Checks what the run has read, and writes nothing. */
  private Optional<Transacted<T>> check(T value) {
    if (!reads.assumptions().isEmpty()) {
      try {
        return commit(value, new WriteSet(reads));
      } catch (UnknownOutcomeException e) {
        // It writes nothing, so it has had no effect whatever became of it.
        throw new RefusedException("no gateway confirmed the transaction's reads in time");
      }
    }
    if (reads.mayBeStale && !options.contains(TransactOption.ALLOW_STALE)) {
      Optional<ReadSet> newer = reads.newerIfChanged();
      if (newer.isPresent()) {
        reads = newer.get();
        return Optional.empty();
      }
    }
    return Optional.of(new Transacted<>(value, reads.position()));
  }

  private Optional<Transacted<T>> commit(T value, WriteSet writes) {
    var conditions = new ArrayList<>(reads.assumptions());
    int hidden = conditions.size();
    conditions.addAll(writes.conditions);
    Call<Verdict> call = Verdict.callFor(reads.toJson(), conditions, writes.updates, anchor);
    var request =
        new Request<>(
            session,
            call,
            null,
            timeout,
            () -> new Transacted<>(value, call.reply.positionOfCommit(hidden)));
    try {
      return Optional.of(request.sendOnce(deadline));
    } catch (ContendedException e) {
      if (reads.offersToRehearse() && call.reply.listsEveryChange()) {
        // What it read may be turning hot, and a retry with no read would miss its chain.
        startAfresh(false);
        return Optional.empty();
      }
      reads
          .correctedBy(call.reply)
          .ifPresentOrElse(
              next -> reads = next,
              () -> startAfresh(call.reply.outcome() == Verdict.Outcome.REJECTED));
      return Optional.empty();
    } catch (InvalidRequestException | ForbiddenException e) {
      // A stale value may be why, or a pending one. But if a proxy may have repeated the request, a
      // check could take its own commit for a conflict.
      if (call.wasRelayed || writes.isEmpty() || check(value).isPresent()) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
