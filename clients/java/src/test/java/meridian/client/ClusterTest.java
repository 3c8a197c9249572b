package meridian.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Runs against a demo with an ordered index of {@code eta}, from testing/interop/test_java.py. */
@EnabledIfEnvironmentVariable(named = "MERIDIAN_GATEWAYS", matches = ".+")
class ClusterTest {
  private final String own = java.util.UUID.randomUUID() + "/";
  private final Meridian db = connect();

  private static Meridian connect() {
    return Meridian.builder(System.getenv("MERIDIAN_GATEWAYS").split(","))
        .timeout(Duration.ofSeconds(60))
        .build();
  }

  @AfterEach
  void close() {
    db.close();
  }

  @Test
  void aRunThatFailsAnAssertionOnAStaleValueIsRunAgain() {
    Transacted<Value> done =
        db.transact(
            tx -> {
              Optional<Value> status = tx.get(own, "status");
              if (status.isEmpty()) {
                db.write(Update.of(own).set("status", "loaded"));
              }
              return status.orElseThrow(AssertionError::new);
            });
    assertEquals(Value.of("loaded"), done.value());
  }

  @Test
  void threadsThatShareAClientEachReadTheirOwnWrites() throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(16);
    List<Callable<Void>> tasks =
        IntStream.range(0, 16)
            .<Callable<Void>>mapToObj(
                thread ->
                    () -> {
                      for (int n = 0; n < 5; n++) {
                        Update update = Update.of(own + thread).set("n", n);
                        if (thread % 2 == 0) {
                          db.write(update);
                        } else {
                          db.writeRegional(update);
                        }
                        assertEquals(Optional.of(Value.of(n)), db.get(own + thread).get("n"));
                      }
                      return null;
                    })
            .toList();
    for (Future<Void> ended : threads.invokeAll(tasks)) {
      ended.get();
    }
    threads.shutdown();
    db.get(own);
    assertFalse(db.bookmark().contains(","));
  }

  @Test
  void aSearchIsSortedCountedAndResumedFromOnePosition() {
    db.writeMany(
        IntStream.range(0, 6)
            .mapToObj(n -> Update.of(own + n).set("status", own).set("eta", n))
            .toList(),
        Ack.GLOBAL);
    Query query =
        Query.where()
            .anyOf("status", List.of(own))
            .greaterThan("eta", 0)
            .atMost("eta", 4.5)
            .sortByDescending("eta")
            .select("eta");
    Listing<Entity> hits = db.search(query.withTotal()).pageSize(3);
    Iterator<Page<Entity>> pages = hits.pages().iterator();
    Page<Entity> first = pages.next();
    db.write(Update.of(own + 1).unset("eta"));

    assertEquals(
        List.of(4L, 3L, 2L),
        first.items().stream().map(it -> it.get("eta").orElseThrow().asLong()).toList());
    assertEquals(OptionalLong.of(4), pages.next().total());
    assertEquals(
        List.of(own + 1),
        hits.resumeAt(first.next().orElseThrow()).stream().map(Entity::key).toList());
    assertEquals(3, db.count(At.latest(), query));
    assertEquals(3, db.transact(tx -> db.unchecked().count(At.recent(), query)).value());
  }

  @Test
  void aScanGivesAnEntityThatSpansPagesOnceAndWhole() {
    for (String name : List.of("a", "b", "c", "d", "e")) {
      db.write(Update.of(own + "1").set(name, new byte[500_000]));
    }
    db.write(Update.of(own + "2").set("a", 1));
    assertTrue(db.scan(own).pages().iterator().next().partial());
    assertEquals(List.of(5, 1), db.scan(own).stream().map(it -> it.attributes().size()).toList());
  }

  @Test
  void historiesAndPastReadsTellRemovalsFromValues() {
    long first = db.write(Update.of(own).set("a", "\ud83d\ude9a").set("b", 1.0));
    db.write(Update.of(own).unset("a"));
    db.writeIf(Condition.when(own, "b").isEqualTo(1), Update.remove(own));
    List<Change.Written> changes =
        db.history(own).pageSize(2).stream().map(Change.Written.class::cast).toList();

    Map<String, Value> values = Map.of("a", Value.of("\ud83d\ude9a"), "b", Value.of(1.0));
    assertEquals(
        List.of(
            new Write(own, false, values, Set.of()),
            new Write(own, false, Map.of(), Set.of("a")),
            new Write(own, true, Map.of(), Set.of())),
        changes.stream().map(Change.Written::write).toList());
    assertEquals(values, db.read(At.position(first), List.of(own)).get(own).attributes());
    assertTrue(
        db.read(At.time(changes.get(0).time().orElseThrow()), List.of(own)).position() >= first);
  }

  @Test
  void aWatchFromNowStartsWhenItIsOpenedAndItsCursorServesAnotherClient() {
    String key = own + "a b+c&d=\u00e5";
    Event.Entry entry;
    try (Stream<Event> events = db.watch(Filter.key(key), Cursor.now()).stream()) {
      long position = db.write(Update.of(key).set("n", 1));
      entry = firstEntry(events);
      assertEquals(position, entry.position());
      assertEquals(db.name(), entry.id().orElseThrow().client());
    }
    long later = db.write(Update.of(key).set("n", 2));
    try (Meridian other = connect()) {
      assertEquals(
          later,
          firstEntry(other.watch(Filter.prefix(own).share(0, 1), entry.cursor()).stream())
              .position());
    }
  }

  private static Event.Entry firstEntry(Stream<Event> events) {
    return (Event.Entry) events.filter(Event.Entry.class::isInstance).findFirst().orElseThrow();
  }

  @Test
  void aSavedIdTakesEffectOnceThoughAnotherClientSendsItAgain() {
    String saved = db.newId(own, 1).toString();
    List<Update> add = List.of(Update.of(own).add("n", 1));
    long position = db.prepareWriteIf(List.of(), add, RequestId.parse(saved)).send();
    try (Meridian restarted = connect()) {
      assertEquals(
          position, restarted.prepareWriteIf(List.of(), add, RequestId.parse(saved)).send());
      assertEquals(Optional.of(Value.of(1)), restarted.get(own).get("n"));
    }
  }

  @Test
  void aRegionalWriteThatIsSentAgainTakesEffectOnce() {
    Request<List<WriteResult>> request =
        db.prepareWriteMany(List.of(Update.of(own).set("n", 1)), Ack.REGIONAL);
    assertInstanceOf(WriteResult.Written.class, request.send().get(0));
    assertInstanceOf(WriteResult.Written.class, request.send().get(0));
    assertEquals(1, db.history(own).stream().count());
  }
}
