package meridian.client;

import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import meridian.client.http.Address;
import meridian.client.http.Exchange;

/**
 * Follows the log in order, and neither skips nor repeats an entry. It reconnects, to other
 * gateways and regions if need be, until it is closed.
 *
 * <p>It holds one connection and no thread, and reads no faster than its events are taken. One
 * thread may iterate at a time, and each iteration goes on where the last one stopped. Any thread
 * may close the watch or its client, which ends the iteration.
 *
 * <p>Waiting for an event throws a {@link RefusedException} if the thread is interrupted, and any
 * other {@link MeridianException} only for an obstacle that will not pass, such as a {@link
 * TooOldException} if the cluster no longer has what comes next.
 */
public final class Watch implements Iterable<Event>, AutoCloseable {
  /** How long a gateway may wait out refusals before it ends the stream. */
  private static final Duration REFUSALS = Duration.ofSeconds(2);

  /** A healthy gateway sends something about every second. */
  private static final Duration SILENCE = Duration.ofSeconds(5);

  /** A snapshot's page that is cut short is sent again, so both of those then double. */
  private static final int MOST_DOUBLINGS = 5;

  /** The most that goes in a URL. Proxies refuse one of a few times this. */
  private static final int LONGEST_BOOKMARK = 2_000;

  private final Session session;
  private final Filter filter;
  private final Duration timeout;
  private final Failover failover;

  /** What ended the stream, if that was the whole region and no fault of its gateway. */
  private Failure closure;

  private final CountDownLatch closed = new CountDownLatch(1);

  /** Where the next stream starts. It is never {@link Cursor.Now}. */
  private Cursor cursor;

  /** An event that has been read, and not yet taken. */
  private Event ready;

  /** How many streams have failed since the last event. */
  private int failures;

  private long mostEntryBytes = Long.MAX_VALUE;

  // These describe the current stream. There is none while `events` is null.
  private volatile Exchange exchange;
  private EventStream events;
  private Route route;
  private Address gateway;
  private Credentials opener;
  private String lastBookmark;
  private boolean isAtFirstPage;

  Watch(Session session, Filter filter, Cursor start, Duration timeout) {
    session.requireOpen();
    this.session = session;
    this.filter = Objects.requireNonNull(filter, "filter");
    this.timeout = timeout;
    this.failover = new Failover(session.routes);
    this.cursor = Objects.requireNonNull(start, "start");
    if (start instanceof Cursor.Now) {
      // The start is fixed before any stream, which may be lost before its first event.
      Cursor.After present = readPresent("");
      cursor = present;
      ready = new Event.Progress(present.position(), present);
    }
  }

  /**
   * Bounds the watch's memory: it throws an {@link InvalidRequestException} at an entry of more
   * than about this much JSON, before it has read the rest. Call it before taking any event.
   */
  public void limitEntries(long bytes) {
    mostEntryBytes = bytes;
  }

  /** The events that have not been taken yet. It has no end but {@link #close}. */
  @Override
  public Iterator<Event> iterator() {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return awaitEvent(null);
      }

      @Override
      public Event next() {
        if (!hasNext()) {
          throw new NoSuchElementException("the watch has been closed");
        }
        return take();
      }
    };
  }

  /** The same events as {@link #iterator}. Closing the stream closes the watch. */
  public Stream<Event> stream() {
    return StreamSupport.stream(
            Spliterators.spliteratorUnknownSize(iterator(), Spliterator.ORDERED), false)
        .onClose(this::close);
  }

  /** Gives null if the watch has been closed. */
  Event next(Deadline deadline) {
    return awaitEvent(deadline) ? take() : null;
  }

  private Event take() {
    Event event = ready;
    ready = null;
    return event;
  }

  private boolean isClosed() {
    return closed.getCount() == 0 || session.isClosed;
  }

  /** Returns false once the watch has been closed. The deadline may be null. */
  private boolean awaitEvent(Deadline deadline) {
    while (ready == null && !isClosed()) {
      if (Thread.currentThread().isInterrupted()) {
        throw new RefusedException("the thread was interrupted");
      } else if (deadline != null && deadline.hasPassed()) {
        throw new RefusedException("the stream did not get far enough in time");
      }
      boolean isHealthy = false;
      try {
        isHealthy = events == null ? open() : read();
      } catch (IOException | JsonObject.Malformed | RefusedException e) {
        // Another stream goes on from the cursor.
      } finally {
        if (!isHealthy) {
          dropStream();
        }
      }
      if (!isHealthy && !isClosed() && !Thread.currentThread().isInterrupted()) {
        moveOn();
      }
    }
    return !isClosed();
  }

  private void dropStream() {
    events = null;
    if (exchange != null) {
      exchange.close();
    }
  }

  private void moveOn() {
    Duration retryAfter = Duration.ZERO;
    if (closure == null) {
      failover.failed(route, gateway, false);
    } else {
      failover.skip(route);
      retryAfter = closure.retryAfter();
      closure = null;
    }
    try {
      closed.await(Backoff.after(failures++, retryAfter), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Gives a recent position, with one bookmark that covers all of the client's and this one. */
  private Cursor.After readPresent(String bookmark) {
    var anchor = new Anchor();
    anchor.bookmark = bookmark;
    Map<String, Object> body = At.least(0).read(List.of(filter.readableKey()), List.of("-"));
    long position =
        session.query(
            "read", body, answer -> answer.integer("position"), anchor, Deadline.after(timeout));
    return new Cursor.After(position, anchor.bookmark);
  }

  /** Returns whether a stream is now open. */
  private boolean open() throws IOException {
    route = failover.choose(Answer.NO_REGION);
    gateway = route.gateway();
    String anchor =
        cursor instanceof Cursor.After after
            ? after.bookmark()
            : ((Cursor.InSnapshot) cursor).bookmark();
    lastBookmark = session.bookmarks.with(anchor);
    if (lastBookmark.length() > LONGEST_BOOKMARK) {
      lastBookmark = readPresent(anchor).bookmark();
    }
    opener = session.credentials;
    // Values may have to come from the archive, which is slower.
    boolean isSlow = cursor instanceof Cursor.InSnapshot || filter.parameters.containsKey("values");
    int patience = isSlow ? 1 << Math.min(failures, MOST_DOUBLINGS) : 1;
    exchange = session.pool.exchange(gateway);
    exchange.limitSilence(SILENCE.multipliedBy(patience));
    if (isClosed()) {
      return false;
    }
    int status = exchange.send(target(REFUSALS.multipliedBy(patience)), opener.headers(), null);
    if (status == 200) {
      events = new EventStream(exchange.body(), mostEntryBytes);
      isAtFirstPage = !isInMidSnapshot();
      return true;
    }
    Failure why = Answer.read(status, exchange).failure();
    if (why != null
        && isInMidSnapshot()
        && (why.code() == Failure.Code.TOO_OLD || why.code() == Failure.Code.INVALID)) {
      // Its position has been dropped, or this gateway cannot resume a snapshot. The bookmark
      // stays, so that the watch fails if the cluster has lost what the earlier pages showed.
      cursor = new Cursor.InSnapshot("", anchor);
    } else if (why != null) {
      throwIfFinal(why);
    }
    return false;
  }

  private boolean isInMidSnapshot() {
    return cursor instanceof Cursor.InSnapshot snapshot && !snapshot.page().isEmpty();
  }

  private String target(Duration patience) {
    var parameters = new TreeMap<>(filter.parameters);
    parameters.put("bookmark", lastBookmark);
    parameters.put("timeout_ms", Long.toString(patience.toMillis()));
    if (cursor instanceof Cursor.After after) {
      parameters.put("after", Long.toString(after.position()));
    } else {
      parameters.put("snapshot", "true");
    }
    if (isInMidSnapshot()) {
      parameters.put("page", ((Cursor.InSnapshot) cursor).page());
    }
    var target = new StringJoiner("&", "/v1/watch?", "");
    parameters.forEach(
        (name, value) -> target.add(name + "=" + URLEncoder.encode(value, StandardCharsets.UTF_8)));
    return target.toString();
  }

  /** Reads one message, and returns whether the stream can be read further. */
  private boolean read() throws IOException {
    EventStream.Message message = events.next();
    if (message.data().has("error")) {
      throwIfFinal(Failure.fromJson(message.data().object("error")));
      return false;
    }
    ready = message.toEvent(isAtFirstPage);
    failures = 0;
    failover.reset();
    session.discover(route, gateway);
    if (ready != null) {
      cursor = ready.cursor();
      isAtFirstPage = false;
      String bookmark = message.bookmark();
      if (!bookmark.isEmpty() && !bookmark.equals(lastBookmark)) {
        session.bookmarks.absorb(bookmark, lastBookmark);
        lastBookmark = bookmark;
      }
    }
    return true;
  }

  /** Passes over the denial of a token that has been replaced since it opened the stream. */
  private void throwIfFinal(Failure why) {
    closure = why.isRegionWide() ? why : null;
    boolean isDenial =
        why.code() == Failure.Code.UNAUTHENTICATED || why.code() == Failure.Code.FORBIDDEN;
    if (why.isFinal() && !(isDenial && !session.credentials.equals(opener))) {
      throw why.toException();
    }
  }

  /** Closes the connection. A thread that is waiting for an event finds that there are no more. */
  @Override
  public void close() {
    closed.countDown();
    Exchange current = exchange;
    if (current != null) {
      current.abort("the watch was closed");
    }
  }
}
