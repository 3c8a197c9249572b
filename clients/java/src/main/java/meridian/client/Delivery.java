package meridian.client;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import meridian.client.http.Address;
import meridian.client.http.Exchange;

/**
 * The retry loop of one call, within one deadline: when it is sent again, and where.
 *
 * <ul>
 *   <li>Every send of a request has the same id, so it takes effect once.
 *   <li>A request gets a recent stamp from its gateway for each send, until one may have run. Every
 *       later send keeps that stamp, which names the only region that will take a plain write.
 *   <li>A request is put in doubt before each send, and taken out again only on evidence. Whatever
 *       is thrown in between therefore leaves it in doubt.
 *   <li>A refusal is about only the send that it answers, and ends no doubt about an earlier one.
 *       The table in docs/internals/may-it-have-run.md has the whole rule.
 *   <li>An error about the whole region is no fault of the gateway, and the client stays with it.
 * </ul>
 */
final class Delivery {
  /** The most of a refusal's hint that is waited out before another gateway is tried. */
  private static final Duration BRIEF_RETRY_AFTER = Duration.ofMillis(100);

  /**
   * A gateway's deadline is up to this much before the caller's, so that its answer comes in time.
   */
  private static final Duration MARGIN = Duration.ofMillis(200);

  /** A call that was held back is not sent with less time left, or it would likely be unknown. */
  private static final Duration TIME_TO_ANSWER = Duration.ofSeconds(1);

  /** A probe that a cut has swallowed must not long outlast the heal, while a call waits for it. */
  private static final int PROBE_DOUBLINGS_WHILE_CLOSED = 1;

  /** A gateway answers within two minutes. */
  private static final Duration LONGEST_SEND = Duration.ofSeconds(125);

  /** How often a request that has never run is given a newer stamp, because it was too old. */
  private static final int MOST_RESTAMPS = 4;

  /** A gateway reads no more, and so cannot say whether a larger body is invalid in every send. */
  private static final int MOST_BODY_BYTES = 8 << 20;

  /** Each refusal for overload doubles the wait that it asks for, this often at most. */
  private static final int OVERLOAD_DOUBLINGS = 4;

  private static final int TOO_MANY_REQUESTS = 429;

  /** Where one send goes, and in whose name. */
  private record Target(Route route, Address gateway, Credentials credentials, int rounds) {}

  /** What came of a request. Only one that succeeded has an answer. */
  private record Posted(Answer answer, boolean mayHaveRun) {}

  private final Session session;
  private final Call<?> call;
  private final Deadline deadline;
  private final Deadline gatewayDeadline;

  /** A call that was shed is not tried again after this, since it would likely run out of time. */
  private final Deadline shedDeadline;

  /** A call that is still held back then is refused. */
  private final Deadline holdDeadline;

  private final Failover failover;

  /** Whether the caller has already been told that the outcome is unknown. */
  private final boolean isSettling;

  /** It is of a kind that a closed region refuses, or one has refused it. */
  private boolean needsOpenRegion;

  /** Whether the call's own region was closed when the latest send's route was chosen. */
  private boolean isRegionClosed;

  private boolean hasSkipped;
  private int refusals;
  private int overloads;
  private int restamps;

  // A send that fails sets these. A gateway's own reason says more than a later timeout does.
  private String lastObstacle = "no gateway answered in time";
  private String lastRefusal;
  private Duration retryAfter;
  private long heldForNanos;
  private boolean wasShed;
  private Failure finalFailure;

  Delivery(Session session, Call<?> call, Deadline deadline) {
    this.session = session;
    this.call = call;
    this.deadline = deadline;
    this.gatewayDeadline =
        new Deadline(deadline.nanoTime() - Math.min(MARGIN.toNanos(), deadline.nanosLeft() / 10));
    this.shedDeadline = new Deadline(deadline.nanoTime() - deadline.nanosLeft() / 2);
    this.holdDeadline =
        new Deadline(
            deadline.nanoTime() - Math.min(TIME_TO_ANSWER.toNanos(), deadline.nanosLeft() / 2));
    this.needsOpenRegion = !call.isQuery() && !call.isRegional();
    this.failover = new Failover(session.routes);
    this.isSettling = call.isInDoubt();
  }

  /** Returns nothing once the call is answered, and otherwise why its last send failed. */
  Optional<Failure> run() {
    long wait = 0;
    try {
      for (int failures = 0; !call.isAnswered && finalFailure == null; failures++) {
        session.requireOpen();
        if (Thread.interrupted()) {
          throw new InterruptedException();
        }
        if (lastTry().nanosLeft() <= wait) {
          return Optional.of(
              Failure.of(
                  Failure.Code.REFUSED, Objects.requireNonNullElse(lastRefusal, lastObstacle)));
        }
        TimeUnit.NANOSECONDS.sleep(wait);
        retryAfter = Duration.ZERO;
        heldForNanos = 0;
        wasShed = false;
        sendWithPermit();
        TimeUnit.NANOSECONDS.sleep(Math.min(heldForNanos, holdDeadline.nanosLeft()));
        wait = heldForNanos > 0 ? 0 : Backoff.after(failures, retryAfter);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return Optional.of(Failure.of(Failure.Code.REFUSED, "the thread was interrupted"));
    }
    return Optional.ofNullable(finalFailure);
  }

  /** The latest time for another send, after what became of the last one. */
  private Deadline lastTry() {
    if (heldForNanos > 0) {
      return holdDeadline;
    }
    return wasShed ? shedDeadline : gatewayDeadline;
  }

  private void sendWithPermit() throws InterruptedException {
    if (!session.permits.tryAcquire(gatewayDeadline.nanosLeft(), TimeUnit.NANOSECONDS)) {
      lastObstacle = "the client has too many calls in progress";
      return;
    }
    try {
      Route route = chooseRoute();
      if (route == null) {
        return;
      }
      boolean canLeave =
          call.region == Answer.NO_REGION
              && session.routes.stream().anyMatch(it -> it != route && !it.isDown());
      int rounds = Math.max(failover.rounds(route), route.doublings(canLeave));
      if (isRegionClosed) {
        rounds = Math.min(rounds, PROBE_DOUBLINGS_WHILE_CLOSED);
      }
      var to = new Target(route, route.gateway(), session.credentials, rounds);
      // A cluster that has been secured since does recognise an id that had no holder.
      if (call.isInDoubt()
          && !call.holder.isEmpty()
          && !call.holder.equals(to.credentials().holder())) {
        finalFailure =
            Failure.of(Failure.Code.FORBIDDEN, "only the holder that first sent it can resend it");
      } else if ((!route.needsProbe(to.gateway()) || isRunning(to)) && stampParts(to)) {
        send(to);
      }
    } finally {
      session.permits.release();
    }
  }

  /** Gives null if the call is held back. */
  private Route chooseRoute() {
    Route usual = failover.choose(call.region);
    Optional<String> closure = usual.hold.reason().filter(why -> needsOpenRegion);
    isRegionClosed = closure.isPresent();
    if (!isRegionClosed) {
      return usual;
    }
    if (lastRefusal == null) {
      lastRefusal = "held back after another call was refused: " + closure.get();
    }
    long shortest = Long.MAX_VALUE;
    for (Route route : call.region == Answer.NO_REGION ? session.routes : List.of(usual)) {
      long wait = route.hold.takeTurn();
      if (wait == 0) {
        return route;
      }
      shortest = Math.min(shortest, wait);
    }
    heldForNanos = shortest;
    return null;
  }

  private boolean isRunning(Target to) throws InterruptedException {
    try {
      Optional<String> obstacle =
          session
              .supervisor
              .probe(to.route(), to.gateway(), to.rounds())
              .get(deadline.nanosLeft(), TimeUnit.NANOSECONDS);
      obstacle.ifPresent(why -> wasSilent(to, why));
      return obstacle.isEmpty();
    } catch (ExecutionException | TimeoutException e) {
      // The call has no time left, and the last obstacle that it met says more than that.
      return false;
    }
  }

  /** Returns whether every part has the stamp that it should. */
  private boolean stampParts(Target to) {
    List<Part> parts = call.open();
    parts.removeIf(part -> !part.takesNewStamp());
    if (parts.isEmpty()) {
      return true;
    }
    Stamp stamp = to.route().recentStamp(to.gateway());
    if (stamp == null) {
      Answer answer = post(to, "stamp", Json.write(Map.of())).answer();
      if (answer == null || (stamp = stampOf(answer)) == null) {
        return false;
      }
    }
    // Writes to one entity keep their order only while they all go to one region.
    if (call.region != Answer.NO_REGION && stamp.region() != call.region) {
      to.route().keepStamp(to.gateway(), null);
      failover.failed(to.route(), to.gateway(), false);
      return false;
    }
    for (Part part : parts) {
      part.stamp = stamp;
      part.isForgotten = false;
    }
    if (parts.size() == call.parts.size()) {
      call.lookAfter = OptionalLong.empty();
    }
    return true;
  }

  private static Stamp stampOf(Answer answer) {
    return answer.body().fields().get("stamp") instanceof String text
        ? new Stamp(text, answer.region())
        : null;
  }

  private void send(Target to) {
    String bookmark = session.bookmarks.with(call.anchor.bookmark);
    byte[] body = encode(bookmark);
    if (body == null) {
      return;
    }
    List<Part> sent = call.open();
    List<Part> neverRun = sent.stream().filter(part -> !part.mayHaveRun).toList();
    call.noteSending(to.credentials());
    neverRun.forEach(part -> part.mayHaveRun = true);

    Posted posted = post(to, call.path, body);
    if (!posted.mayHaveRun()) {
      neverRun.forEach(part -> part.mayHaveRun = false);
    } else if (call.isPlainWrite()) {
      call.region = sent.get(0).stamp.region();
    }
    if (finalFailure != null) {
      takeFinalFailure(finalFailure);
    } else if (posted.answer() != null) {
      take(posted.answer(), bookmark, neverRun);
    }
  }

  /** Gives null, and ends the loop, if the request cannot be sent at all. */
  private byte[] encode(String bookmark) {
    String complaint = "the request is larger than " + MOST_BODY_BYTES + " bytes";
    try {
      byte[] body = call.toJson(bookmark, gatewayDeadline);
      if (body.length <= MOST_BODY_BYTES) {
        return body;
      }
    } catch (InvalidRequestException e) {
      complaint = e.getMessage();
    }
    finalFailure = Failure.of(Failure.Code.INVALID, complaint);
    return null;
  }

  private void take(Answer answer, String sentBookmark, List<Part> neverRun) {
    // The bookmark comes first, so that it covers every write whose result the caller can be given.
    String bookmark = answer.body().text("bookmark");
    session.bookmarks.absorb(bookmark, sentBookmark);
    try {
      if (call.isManyWrites()) {
        takeResults(answer, neverRun);
      } else {
        call.take(answer);
      }
      // That of a plain write would cover regional acks, which may be lost.
      if (!call.isPlainWrite()) {
        call.anchor.bookmark = bookmark;
      }
    } catch (JsonObject.Malformed e) {
      lastObstacle = "an answer could not be read: " + e.getMessage();
    }
  }

  /** Leaves open those of many writes that are to be sent again. */
  private void takeResults(Answer answer, List<Part> neverRun) {
    List<Part> sent = call.open();
    var positions = new ArrayList<OptionalLong>();
    var failures = new ArrayList<Failure>();
    for (JsonObject result : answer.body().objects("results")) {
      positions.add(result.optionalInteger("position"));
      failures.add(result.has("error") ? Failure.fromJson(result.object("error")) : null);
    }
    if (positions.size() != sent.size()) {
      throw new JsonObject.Malformed(
          "it has " + positions.size() + " results for " + sent.size() + " writes");
    }
    boolean mayRestamp = restamps < MOST_RESTAMPS;
    boolean hasRestamped = false;
    var hadNotRun = new HashSet<>(neverRun);
    var obstacles = new ArrayList<Failure>();
    for (int at = 0; at < sent.size(); at++) {
      Part part = sent.get(at);
      Failure why = failures.get(at);
      if (why == null) {
        part.result = new WriteResult.Written(positions.get(at));
        continue;
      }
      lastRefusal = why.message();
      part.keepsStamp = true;
      part.mayHaveRun = !hadNotRun.contains(part) || answer.leavesDoubt(why);
      if (why.isForgottenId()) {
        call.noteForgotten(part, why);
      }
      boolean endsDoubt = call.isRuledOutBy(why) || (isSettling && why.isForgottenId());
      if (!why.isFinal()) {
        retryAfter = Collections.max(List.of(retryAfter, why.retryAfter()));
      } else if (part.takesNewStamp() && mayRestamp) {
        hasRestamped = true;
      } else if (part.mayHaveRun && !endsDoubt) {
        obstacles.add(why);
      } else {
        part.result = new WriteResult.Failed(why.toException());
      }
    }
    restamps += hasRestamped ? 1 : 0;
    int open = call.open().size();
    call.isAnswered = open == 0;
    if (open > 0 && obstacles.size() == open) {
      finalFailure = obstacles.get(open - 1);
    }
  }

  /** If the request fails, this notes what to do about that. */
  private Posted post(Target to, String path, byte[] body) {
    Map<String, String> headers = to.credentials().headers();
    headers.putAll(Answer.HOP_HEADERS);
    boolean isTheCall = path.equals(call.path);
    if (isTheCall && !isAdmitted(to, headers)) {
      takeOverload(Level.SHED_MESSAGE, Level.SHED_RETRY_AFTER);
      return new Posted(null, false);
    }
    if (call.isQuery() && call.region != Answer.NO_REGION) {
      headers.put(Answer.REGION_HEADER, Integer.toString(call.region));
    }
    // A region that is cut off would keep a query waiting for its bookmark to the end.
    boolean maySkip =
        call.isQuery()
            && call.region == Answer.NO_REGION
            && session.routes.size() > 1
            && !hasSkipped;
    Deadline limit = deadline.earlierOf(Deadline.after(LONGEST_SEND));
    Exchange exchange = session.pool.exchange(to.gateway());
    var supervision =
        session.supervisor.supervise(
            exchange, to.route(), to.gateway(), limit, to.rounds(), maySkip);
    Answer answer;
    try (exchange;
        supervision) {
      answer = Answer.read(exchange.send("/v1/" + path, headers, body), exchange);
    } catch (IOException e) {
      if (supervision.wasOnlySlow()) {
        hasSkipped = true;
        failover.skip(to.route());
      } else {
        wasSilent(to, exchange.explain(e));
      }
      return new Posted(null, exchange.mayHaveBeenSent());
    }
    to.route().answered(to.gateway(), answer.region(), answer.level());
    if (isRegionClosed && isTheCall && (answer.failure() == null || answer.failure().isFinal())) {
      to.route().hold.opened();
    }
    session.discover(to.route(), to.gateway());
    call.wasRelayed = !answer.isDirect();
    if (answer.failure() != null) {
      takeFailure(to, answer);
      return new Posted(null, answer.leavesDoubt(answer.failure()));
    }
    to.route().keepStamp(to.gateway(), stampOf(answer));
    return new Posted(answer, true);
  }

  /** Adds the headers by which the gateway will decide the same. */
  private boolean isAdmitted(Target to, Map<String, String> headers) {
    if (call.stage != Level.Stage.NONE) {
      headers.put(Level.TRANSACTION_HEADER, call.stage == Level.Stage.FIRST ? "first" : "later");
    }
    Level level = to.route().level(to.gateway());
    return level == null || level.admits(call.path, call.stage, headers);
  }

  private void wasSilent(Target to, String why) {
    lastObstacle = why;
    // A caller that changes its mind says nothing about the gateway. Nor does one that runs out of
    // time while others are answered.
    boolean isOnlyLate =
        deadline.hasPassed()
            && to.route().nanosSinceAnswer(to.gateway()) < Supervisor.PROBE_EVERY.toNanos();
    if (!Thread.currentThread().isInterrupted() && !isOnlyLate) {
      failover.failed(to.route(), to.gateway(), true);
      if (isRegionClosed) {
        to.route().hold.unreachable(why);
      }
    }
  }

  /** An overloaded gateway is waited for, since taking the load elsewhere would only spread it. */
  private void takeOverload(String message, Duration hint) {
    lastRefusal = message;
    wasShed = message.endsWith(Level.LACK_OF_CORES);
    retryAfter = hint.multipliedBy(1L << Math.min(overloads++, OVERLOAD_DOUBLINGS));
  }

  private void takeFailure(Target to, Answer answer) {
    Failure why = answer.failure();
    lastRefusal = why.message();
    if (answer.status() == TOO_MANY_REQUESTS) {
      takeOverload(why.message(), why.retryAfter());
      return;
    }
    if (why.isRegionWide()) {
      if (why.code() == Failure.Code.REFUSED) {
        needsOpenRegion = true;
        to.route().hold.closed(why.retryAfter(), why.message());
      }
      return;
    }
    // The stamp may be what was wrong. But a balancer may take the regions in turn, so the request
    // keeps to each stamp for longer and longer.
    if (why.code() != Failure.Code.REFUSED || Integer.bitCount(++refusals) == 1) {
      to.route().keepStamp(to.gateway(), null);
    }
    if (why.isFinal()) {
      finalFailure = why;
    } else {
      failover.failed(to.route(), to.gateway(), false);
      retryAfter = Collections.min(List.of(why.retryAfter(), BRIEF_RETRY_AFTER));
    }
  }

  /** A request that has never run is sent again after all, if only its stamp was stale. */
  private void takeFinalFailure(Failure why) {
    if (why.isForgottenId() && call.parts.size() == 1) {
      call.noteForgotten(call.parts.get(0), why);
      if (!call.isInDoubt() && ++restamps <= MOST_RESTAMPS) {
        finalFailure = null;
      }
    } else if (call.isRuledOutBy(why)) {
      call.endDoubt();
    }
    // A proxy's repeats all had one token, though an earlier send of ours may have had another.
    call.wasRelayed &= !(why.inEverySend() || why.asAWhole());
  }
}
