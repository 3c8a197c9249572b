package meridian.connect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import meridian.client.Cursor;
import meridian.client.Entity;
import meridian.client.Event;
import meridian.client.Value;
import meridian.client.Write;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.connect.json.JsonConverter;
import org.apache.kafka.connect.source.SourceRecord;
import org.junit.jupiter.api.Test;

class ShareOutputTest {
  private final Handoff<Batch> batches = new Handoff<>(1 << 20, Batch::bytes);
  private final ShareOutput output =
      new ShareOutput(
          3,
          new Settings(
              Map.of(
                  Settings.GATEWAYS, "unused", Settings.TOPIC, "crates", Settings.PARTITIONS, "4")),
          Offset.at(Cursor.after(7)),
          batches);

  private List<SourceRecord> recordsOf(Write... writes) throws InterruptedException {
    var time = Optional.of(Instant.parse("2027-01-05T14:30:00Z"));
    var id = Optional.of(new Event.Id("depot", -1));
    output.sendChanges(
        new Event.Entry(8, time, "east", id, List.of(writes), Cursor.after(8)), time.get());
    return batches.takeAll(Duration.ZERO).get(0).records();
  }

  private static Write writeOf(String key) {
    return new Write(key, true, Map.of("kg", Value.of(1.0)), Set.of("note"));
  }

  @Test
  void onlyAnEventsLastRecordMovesTheOffsetPastIt() throws InterruptedException {
    List<SourceRecord> records = recordsOf(writeOf("a"), writeOf("b"));
    assertEquals(
        List.of("crates", "crates", "crates.progress"),
        records.stream().map(SourceRecord::topic).toList());
    assertEquals(
        List.of(7L, 7L, 8L),
        records.stream().map(it -> it.sourceOffset().get("position")).toList());
  }

  @Test
  void timesAndIdsAndValuesKeepTheFormsOfTheApi() throws InterruptedException {
    assertEquals(
        """
        {"kind":"write","share":3,"position":8,"time":"2027-01-05T14:30:00.000000Z",\
        "origin":"east","id":{"client":"depot","sequence":18446744073709551615},\
        "entity":"a","remove":true,"set":{"kg":1.0,"note":null}}\
        """,
        recordsOf(writeOf("a")).get(0).value());
  }

  @Test
  void anErasureIsNamedInAChangeAndIsATombstoneAmongStates() throws InterruptedException {
    OptionalLong none = OptionalLong.empty();
    var erasure = new Write("a", true, true, Map.of(), Set.of(), none, none, Optional.empty());
    String change = (String) recordsOf(erasure).get(0).value();
    assertTrue(change.endsWith("\"remove\":true,\"erased\":true,\"set\":{}}"), change);

    var entry =
        new Event.Entry(
            9, Optional.empty(), "east", Optional.empty(), List.of(erasure), Cursor.after(9));
    var before = new Entity("a", Map.of("kg", Value.of(1.0)), Map.of());
    output.sendStates(entry, Instant.EPOCH, before::after);
    SourceRecord state = batches.takeAll(Duration.ZERO).get(0).records().get(0);
    assertEquals("a", state.key());
    assertNull(state.value());
    try (var json = new JsonConverter()) {
      json.configure(Map.of(), false);
      assertNull(json.fromConnectData("crates", state.valueSchema(), state.value()));
    }
  }

  @Test
  void anEntityGoesToThePartitionThatKafkaWouldChoose() {
    for (int number = 0; number < 2_000; number++) {
      String key = "é".repeat(number % 3) + "crate/" + number;
      assertEquals(
          BuiltInPartitioner.partitionForKey(key.getBytes(UTF_8), 12),
          ShareOutput.partitionOf(key, 12));
    }
  }
}
