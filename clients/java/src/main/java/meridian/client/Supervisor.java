package meridian.client;

import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import meridian.client.http.Address;
import meridian.client.http.ConnectionPool;
import meridian.client.http.Exchange;

/**
 * Ends the exchanges that are no longer worth waiting for. Apart from those that look names up, it
 * owns all of a client's threads: one timer, and one for each probe or listing that is under way.
 * Calls share their probes, so the number of threads follows that of the gateways, and not that of
 * the calls.
 */
final class Supervisor implements AutoCloseable {
  /** While a gateway does not answer a call, a probe checks this often that it is running. */
  static final Duration PROBE_EVERY = Duration.ofSeconds(1);

  /**
   * This doubles each time that a region has failed a call, since it may only be far away, and with
   * each of the client's probes in a row that has timed out there.
   */
  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(400);

  private static final int MOST_DOUBLINGS = 4;

  private record Probe(Route route, Address gateway, int doublings) {}

  private final ConnectionPool pool;
  private final ScheduledThreadPoolExecutor timer;
  private final ExecutorService workers = Executors.newCachedThreadPool(daemons("meridian-probe"));
  private final Map<Probe, CompletableFuture<Optional<String>>> probes = new ConcurrentHashMap<>();

  Supervisor(ConnectionPool pool) {
    this.pool = pool;
    // Once it is closed, so are the sockets, and there is nothing left to time.
    timer = new ScheduledThreadPoolExecutor(1, daemons("meridian-timer"), (task, executor) -> {});
    timer.setRemoveOnCancelPolicy(true);
    // Scheduling a task wakes the timer only if it is the earliest. This one is always due before a
    // new call's first check, so a call that is answered promptly wakes no other thread.
    long sweepEvery = PROBE_EVERY.toMillis() / 2;
    timer.scheduleWithFixedDelay(pool::closeUnused, sweepEvery, sweepEvery, TimeUnit.MILLISECONDS);
  }

  private static ThreadFactory daemons(String name) {
    return task -> {
      var thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Runs a task on another thread, unless the client has been closed. Returns whether it will. */
  boolean inBackground(Runnable task) {
    try {
      workers.execute(task);
      return true;
    } catch (RejectedExecutionException e) {
      return false;
    }
  }

  /** Aborts an exchange at a deadline, unless the result is cancelled first. */
  Future<?> abortAt(Deadline deadline, Exchange exchange) {
    return timer.schedule(
        () -> exchange.abort("no answer came in time"), deadline.nanosLeft(), TimeUnit.NANOSECONDS);
  }

  /**
   * Finds out whether a gateway is running at all, and gives the reason if it does not seem to be.
   * The rounds say how often its timeout is doubled.
   */
  CompletableFuture<Optional<String>> probe(Route route, Address gateway, int rounds) {
    var probe = new Probe(route, gateway, Math.min(rounds, MOST_DOUBLINGS));
    var result = new CompletableFuture<Optional<String>>();
    CompletableFuture<Optional<String>> underWay = probes.putIfAbsent(probe, result);
    if (underWay != null) {
      return underWay;
    }
    Runnable task =
        () -> {
          Optional<String> obstacle = Optional.of(gateway + " could not be probed");
          try {
            TimeUnit.NANOSECONDS.sleep(route.nanosToDial());
            Deadline limit = Deadline.after(PROBE_TIMEOUT.multipliedBy(1L << probe.doublings()));
            obstacle = run(probe, limit);
            route.probed(gateway, obstacle.isEmpty(), limit.hasPassed());
          } catch (InterruptedException e) {
            // The client has been closed.
          } finally {
            probes.remove(probe);
            result.complete(obstacle);
          }
        };
    if (!inBackground(task)) {
      result.complete(Optional.of("the client has been closed"));
    }
    return result;
  }

  private Optional<String> run(Probe probe, Deadline deadline) {
    Exchange exchange = pool.exchange(probe.gateway());
    Future<?> limit = abortAt(deadline, exchange);
    try (exchange) {
      int status = exchange.send("/livez", Map.of(), null);
      exchange.readBody();
      return status < 500 ? Optional.empty() : Optional.of(probe.gateway() + ": status " + status);
    } catch (IOException e) {
      return Optional.of(exchange.explain(e));
    } finally {
      limit.cancel(false);
    }
  }

  /**
   * Watches over an exchange until the result is closed. It is aborted at the deadline, or once its
   * gateway fails a probe, or, if it {@code isImpatient}, once its gateway proves to be running and
   * not busy. A gateway that answers other calls is not probed.
   */
  Supervision supervise(
      Exchange exchange,
      Route route,
      Address gateway,
      Deadline deadline,
      int rounds,
      boolean isImpatient) {
    var supervision = new Supervision(exchange, route, gateway, deadline, rounds, isImpatient);
    supervision.scheduleCheck(PROBE_EVERY.toNanos());
    return supervision;
  }

  final class Supervision implements AutoCloseable {
    private final Exchange exchange;
    private final Route route;
    private final Address gateway;
    private final Deadline deadline;
    private final boolean isImpatient;
    private int rounds;
    private Future<?> nextCheck;
    private boolean isProbing;
    private boolean wasOnlySlow;
    private boolean isClosed;

    private Supervision(
        Exchange exchange,
        Route route,
        Address gateway,
        Deadline deadline,
        int rounds,
        boolean isImpatient) {
      this.exchange = exchange;
      this.route = route;
      this.gateway = gateway;
      this.deadline = deadline;
      this.rounds = rounds;
      this.isImpatient = isImpatient;
    }

    private synchronized void scheduleCheck(long nanos) {
      long wait = Math.min(nanos, deadline.nanosLeft());
      nextCheck = timer.schedule(this::check, wait, TimeUnit.NANOSECONDS);
    }

    private synchronized void check() {
      if (isClosed) {
        return;
      }
      if (deadline.hasPassed()) {
        exchange.abort("no answer came in time");
        return;
      }
      long untilSilent = PROBE_EVERY.toNanos() - route.nanosSinceAnswer(gateway);
      scheduleCheck(untilSilent > 0 ? untilSilent : PROBE_EVERY.toNanos());
      if (untilSilent > 0) {
        abortUnlessPatient(true);
      } else if (!isProbing) {
        isProbing = true;
        probe(route, gateway, rounds).thenAccept(obstacle -> probed(obstacle.isEmpty()));
      }
    }

    private synchronized void probed(boolean isRunning) {
      isProbing = false;
      rounds = MOST_DOUBLINGS;
      abortUnlessPatient(isRunning);
    }

    private synchronized void abortUnlessPatient(boolean isRunning) {
      if (!isClosed && (!isRunning || (isImpatient && route.level(gateway) == null))) {
        wasOnlySlow = isRunning;
        exchange.abort(
            isRunning ? "it is running, but slow to answer" : "it has stopped answering");
      }
    }

    /** Whether the exchange was given up although its gateway is running. */
    synchronized boolean wasOnlySlow() {
      return wasOnlySlow;
    }

    @Override
    public synchronized void close() {
      isClosed = true;
      nextCheck.cancel(false);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    workers.shutdownNow();
  }
}
