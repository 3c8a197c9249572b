package meridian.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.client.http.Address;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A call that ends early says "no effect" only if that is known, and leaves nothing behind. */
class AbandonedCallTest {
  private static final Update UPDATE = Update.of("pallet/1").set("boxes", 1);

  private final ExecutorService callers = Executors.newCachedThreadPool();
  private FakeGateway gateway;
  private Session session;
  private Meridian db;

  @BeforeEach
  void startSilentGateway() throws IOException {
    gateway = new FakeGateway((path, body) -> null);
    session =
        new Session("test", List.of(List.of(Address.parse(gateway.url(), false))), null, null);
    db = new Meridian(session, Duration.ofSeconds(60), 16, false);
  }

  @AfterEach
  void stop() throws IOException {
    callers.shutdownNow();
    db.close();
    gateway.close();
  }

  @Test
  void anInterruptBeforeTheSendLeavesNoDoubt() {
    Thread.currentThread().interrupt();
    assertThrows(RefusedException.class, () -> db.write(UPDATE));
    assertTrue(Thread.interrupted());
    assertEquals(List.of(), gateway.paths);
  }

  @Test
  void anInterruptAfterTheSendLeavesARequestThatCanBeSettled() {
    Thread caller = Thread.currentThread();
    var bodies = new CopyOnWriteArrayList<Object>();
    gateway.script =
        (path, body) -> {
          bodies.add(Json.parse(body).object("id"));
          if (bodies.size() > 1) {
            return FakeGateway.WRITTEN;
          }
          caller.interrupt();
          return null;
        };
    var unknown = assertThrows(UnknownOutcomeException.class, () -> db.write(UPDATE));
    assertTrue(Thread.interrupted());
    assertEquals(7L, unknown.request().send());
    assertEquals(bodies.get(0), bodies.get(1));
  }

  @Test
  void closingTheClientAfterTheSendLeavesDoubt() {
    gateway.script =
        (path, body) -> {
          db.close();
          return null;
        };
    assertThrows(UnknownOutcomeException.class, () -> db.write(UPDATE));
    assertThrows(IllegalStateException.class, () -> db.write(UPDATE));
  }

  @Test
  void anUnexpectedExceptionAfterTheSendLeavesDoubt() {
    gateway.script = (path, body) -> FakeGateway.WRITTEN;
    var bug = new ArithmeticException();
    var call =
        new Call<Long>(
            "write",
            Map.of(),
            answer -> {
              throw bug;
            },
            new Anchor());
    call.parts.add(new Part(UPDATE.toPlainWrite(), UPDATE.key));

    var request = new Request<>(session, call, null, Duration.ofSeconds(60), () -> call.reply);
    assertEquals(bug, assertThrows(UnknownOutcomeException.class, request::send).getCause());
  }

  @Test
  void anOutcomeFromALaterReleaseIsNotTakenForAConflict() {
    var answers = new ArrayDeque<>(List.of("deferred", "committed"));
    gateway.script =
        (path, body) ->
            "{\"bookmark\":\"b\",\"position\":7,\"outcome\":\"" + answers.remove() + "\"}";
    var runs = new AtomicInteger();
    assertEquals(
        new Transacted<>(1, 7),
        db.transact(
            tx -> {
              tx.write(UPDATE);
              return runs.incrementAndGet();
            }));
  }

  @Test
  void interruptedCallsAreBoundedAndLeaveNoSocket() throws Exception {
    int calls = Session.MOST_CALLS_AT_ONCE + 20;
    var ended = new CountDownLatch(calls);
    var unknown = new AtomicInteger();
    Set<Object> idsReceived = ConcurrentHashMap.newKeySet();
    gateway.script =
        (path, body) -> {
          idsReceived.add(Json.parse(body).object("id"));
          return null;
        };
    for (int call = 0; call < calls; call++) {
      callers.execute(
          () -> {
            if (assertThrows(MeridianException.class, () -> db.write(UPDATE))
                instanceof UnknownOutcomeException) {
              unknown.incrementAndGet();
            }
            ended.countDown();
          });
    }
    FakeGateway.eventually(
        () ->
            idsReceived.size() >= Session.MOST_CALLS_AT_ONCE
                && session.permits.getQueueLength() == 20);
    long probes =
        Thread.getAllStackTraces().keySet().stream()
            .filter(it -> it.getName().startsWith("meridian-"))
            .count();
    assertTrue(probes < 20, probes + " threads");
    callers.shutdownNow();
    // Only probes may leave connections, which are idle.
    FakeGateway.eventually(() -> ended.getCount() == 0 && gateway.connections.size() < 20);
    assertTrue(unknown.get() >= Session.MOST_CALLS_AT_ONCE);

    gateway.script = (path, body) -> FakeGateway.WRITTEN;
    assertEquals(7, db.write(UPDATE));
    db.close();
    FakeGateway.eventually(gateway.connections::isEmpty);
  }

  @Test
  void closingAWatchWakesItsReaderAndClosesItsSocket() throws Exception {
    Watch watch = db.watch(Filter.all(), Cursor.after(1));
    Future<Boolean> hasNext = callers.submit(() -> watch.iterator().hasNext());
    FakeGateway.eventually(() -> gateway.count("/v1/watch") > 0);
    watch.close();
    assertFalse(hasNext.get());
    FakeGateway.eventually(gateway.connections::isEmpty);
  }
}
