package meridian.connect;

import static meridian.connect.FakeGateway.error;
import static meridian.connect.FakeGateway.event;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Whole tasks and their settings, between a fake gateway and a fake worker. */
@Timeout(60)
class TaskTest {
  private final Map<String, String> settings = new HashMap<>();
  private final Map<Object, Map<String, Object>> offsets = new HashMap<>();
  private final Metrics metrics = new Metrics();
  private FakeGateway gateway;

  @BeforeEach
  void configure() throws IOException {
    gateway = new FakeGateway();
    settings.put("exactly.once.support", "required");
    settings.put("meridian.gateways", gateway.address());
    settings.put("meridian.shares", "1");
    settings.put("topic", "crates");
    settings.put("topic.partitions", "1");
  }

  @AfterEach
  void close() {
    gateway.close();
  }

  private FakeWorker start() {
    return new FakeWorker(settings, offsets, metrics);
  }

  private String errors() {
    return new MeridianSource()
        .validate(settings).configValues().stream()
            .flatMap(it -> it.errorMessages().stream())
            .reduce("", String::concat);
  }

  /** The first page is at "", and each names the next. */
  private static String page(String next, boolean isPartial, String... keysAndAttributes) {
    var entities = new LinkedHashMap<String, Object>();
    for (String pair : keysAndAttributes) {
      entities.put(pair.split("\\.")[0], Map.of(pair.split("\\.")[1], FakeGateway.cell(1)));
    }
    return event(
        "snapshot",
        Map.of(
            "position",
            7,
            "entities",
            entities,
            "more",
            !next.isEmpty(),
            "partial",
            isPartial,
            "next_page",
            next,
            "bookmark",
            "seen"));
  }

  private static String entry(long position, Instant time, List<String> keys, Object text) {
    Object values = Map.of("text", FakeGateway.cell(text));
    var writes =
        keys.stream().map(it -> Map.of("entity", it, "set", Map.of("n", 1), "values", values));
    return event(
        "",
        Map.of(
            "position",
            position,
            "time",
            time.toString(),
            "writes",
            writes.toList(),
            "bookmark",
            "seen"));
  }

  /** A snapshot with the entity "old" at position 7, and then these entries. */
  private void serveLog(String... entries) {
    gateway.watch =
        parameters -> {
          int after = Integer.parseInt(parameters.getOrDefault("after", "7"));
          return (parameters.containsKey("snapshot") ? page("", false, "old.n") : "")
              + String.join("", List.of(entries).subList(after - 7, entries.length));
        };
  }

  private void commitSnapshot() throws Exception {
    serveLog();
    try (var worker = start()) {
      worker.take(1);
      worker.commit();
    }
  }

  private static List<Object> keysOf(List<SourceRecord> records) {
    return records.stream().map(SourceRecord::key).toList();
  }

  @Test
  void aStartFromNowIsRefusedWithThePositionToGive() {
    for (String start : List.of("now", "-1", "8")) {
      settings.put("meridian.start", start);
      assertTrue(errors().contains("To start from now, give 7"), errors());
    }
    settings.put("meridian.start", "7");
    assertEquals("", errors());
  }

  @Test
  void aRestartBeforeTheFirstCommitKeepsTheStart() throws Exception {
    settings.put("meridian.start", "7");
    serveLog(entry(8, Instant.now(), List.of("new"), ""));
    for (int run = 0; run < 2; run++) {
      try (var worker = start()) {
        assertEquals(List.of("new"), keysOf(worker.take(1)));
      }
    }
  }

  @Test
  void theStartMattersOnlyToAShareWithNoOffset() throws Exception {
    commitSnapshot();
    settings.put("meridian.start", "now");
    serveLog(entry(8, Instant.now(), List.of("new"), ""));
    try (var worker = start()) {
      assertEquals(List.of("new"), keysOf(worker.take(1)));
    }
    offsets.clear();
    assertTrue(assertThrows(RuntimeException.class, this::start).getMessage().contains("position"));
  }

  @Test
  void aPrefixKeepsItsSpaces() throws Exception {
    settings.put("meridian.prefix", " pay ");
    gateway.watch =
        it -> it.containsKey("snapshot") ? page("", false, it.get("prefix") + ".n") : "";
    try (var worker = start()) {
      SourceRecord record = worker.take(1).get(0);
      assertEquals(" pay ", record.key());
      assertTrue(record.sourceOffset().get("settings").toString().contains("= pay ,"));
    }
  }

  @Test
  void aCompactedTopicCannotGoOnAfterAGap() {
    settings.put("meridian.records", "state");
    settings.put("topic.creation.default.cleanup.policy", "compact");
    assertEquals("", errors());
    settings.put("meridian.on.gap", "snapshot");
    assertTrue(errors().contains("no tombstone"), errors());
  }

  @Test
  void aTransformThatMayDropRecordsIsRefusedEvenInAnOldConnector() {
    settings.put("transforms", "tag, drop");
    settings.put("transforms.tag.type", "org.apache.kafka.connect.transforms.InsertHeader");
    settings.put("transforms.drop.type", "org.apache.kafka.connect.transforms.Filter");
    assertTrue(errors().startsWith("transforms: drop could"), errors());
    assertEquals(errors(), assertThrows(ConnectException.class, this::start).getMessage());
    settings.put("transforms", "tag");
    assertEquals("", errors());
  }

  @Test
  void aSnapshotAfterAGapIsRefusedByAClusterThatHasLostWhatWasSent() throws Exception {
    settings.put("meridian.on.gap", "snapshot");
    commitSnapshot();
    gateway.watch =
        it ->
            it.containsKey("after")
                ? error("too_old")
                : it.get("bookmark").contains("seen") ? error("invalid") : page("", false, "a.n");
    try (var worker = start()) {
      var failure = assertThrows(ConnectException.class, () -> worker.take(1));
      assertTrue(failure.getMessage().contains("restored"), failure.getMessage());
    }
  }

  @Test
  void aWideEntryIsHeldInPartsAndGoesOnFromAnyOfThem() throws Exception {
    settings.put("meridian.records", "state");
    List<String> keys = IntStream.range(0, 60).mapToObj(it -> "manual/" + it).toList();
    String text = "x".repeat(900_000);
    keys.forEach(it -> gateway.entities.put(it, Map.of("text", text)));
    String wide = entry(8, Instant.now(), keys, text);
    String plain =
        entry(8, Instant.now(), keys, "") + entry(9, Instant.now(), List.of("a", "b"), "");
    gateway.watch =
        it ->
            switch (it.getOrDefault("after", "")) {
              case "" -> page("", false);
              case "7" -> it.containsKey("values") ? wide : plain;
              case "8" -> entry(9, Instant.now(), List.of("a", "b"), "");
              default -> "";
            };
    var sent = new ArrayList<>();
    while (sent.size() < keys.size() + 2) {
      try (var worker = start()) {
        List<SourceRecord> records = worker.take(1);
        assertTrue(records.size() < 25, "a poll gave " + records.size() + " large records");
        worker.commit();
        sent.addAll(keysOf(records));
      }
    }
    assertEquals(keys, sent.subList(0, keys.size()));
    assertEquals(List.of("a", "b"), sent.subList(keys.size(), sent.size()));
    assertTrue(gateway.keysRead.containsAll(keys), "the watch took the entry whole");
  }

  @Test
  void anEntityThatSpansPagesIsSentWholeAndOnceThroughRestarts() throws Exception {
    settings.put("meridian.records", "state");
    gateway.entities.put("b", Map.of("x", 1, "y", 1, "z", 1));
    gateway.entities.put("c", Map.of("x", 1, "y", 1));
    var pages = new HashMap<String, String>();
    gateway.watch =
        it -> it.containsKey("after") ? "" : pages.getOrDefault(it.getOrDefault("page", ""), "");
    var states = new ArrayList<String>();
    for (Map<String, String> more :
        List.of(
            Map.of("", page("1", true, "a.x", "b.x")),
            Map.of(
                "1",
                page("2", true, "b.y"),
                "2",
                page("3", true),
                "3",
                page("4", true, "b.z", "c.x")),
            Map.of("4", page("", false, "c.y", "d.x")))) {
      pages.putAll(more);
      try (var worker = start()) {
        List<SourceRecord> records = worker.take(1);
        worker.commit();
        for (SourceRecord it : records) {
          states.add(
              it.key() + ":" + FakeGateway.JSON.readTree((String) it.value()).get("state").size());
        }
      }
    }
    assertEquals(List.of("a:1", "b:3", "c:2", "d:1"), states);
  }

  @Test
  void timestampsNeverFallAndAreNeverInTheFuture() throws Exception {
    Instant now = Instant.now();
    serveLog(
        entry(8, now.minus(1, ChronoUnit.HOURS), List.of("old"), ""),
        entry(9, now.plus(2, ChronoUnit.DAYS), List.of("old"), ""));
    try (var worker = start()) {
      List<Long> times = worker.take(3).stream().map(SourceRecord::timestamp).toList();
      assertTrue(times.get(0) != null && times.get(0) < now.toEpochMilli(), times.toString());
      assertEquals(times.get(0), times.get(1));
      assertTrue(times.get(2) >= now.toEpochMilli() && times.get(2) <= System.currentTimeMillis());
    }
  }

  @Test
  void theLagCountsOnlyWhatIsCommitted() throws Exception {
    Instant anHourAgo = Instant.now().minus(1, ChronoUnit.HOURS);
    commitSnapshot();
    offsets.values().forEach(it -> it.put("complete_at_ms", 0));
    serveLog(entry(8, anHourAgo, List.of("a"), ""));
    try (var worker = start()) {
      worker.take(1);
      worker.poll();
      assertTrue(worker.lag() > 7_200);
      worker.commit();
      assertTrue(worker.lag() >= 3_600 && worker.lag() < 7_200);
    }
  }

  @Test
  void theLagIsNotLowDuringAFirstSnapshot() throws Exception {
    gateway.watch = it -> it.containsKey("page") ? "" : page("1", false, "a.n");
    try (var worker = start()) {
      worker.take(1);
      worker.commit();
      assertTrue(worker.lag() > 3_600);
    }
  }

  @Test
  void aTimeInTheFutureDoesNotHideTheLag() throws Exception {
    serveLog(entry(8, Instant.now().plus(2, ChronoUnit.DAYS), List.of("a"), ""));
    try (var worker = start()) {
      worker.take(2);
      worker.commit();
      Map<String, Object> offset = offsets.values().iterator().next();
      assertTrue((Long) offset.get("complete_at_ms") <= System.currentTimeMillis());
      offset.put("complete_at_ms", Instant.now().plus(2, ChronoUnit.DAYS).toEpochMilli());
    }
    gateway.watch = it -> "";
    try (var worker = start()) {
      assertTrue(worker.lag() > 0);
    }
  }

  @Test
  void aTaskStartsBeforeTheLastOneHasEndedAndTakesOverItsMetric() throws Exception {
    serveLog();
    FakeWorker old = start();
    old.lag();
    try (var worker = start()) {
      worker.take(1);
      worker.commit();
      old.close();
      assertTrue(worker.lag() >= 0);
    }
  }
}
