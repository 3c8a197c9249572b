package meridian.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.kafka.server.common.MetadataVersion;
import org.junit.jupiter.api.Test;

class DestinationTest {
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of(Settings.GATEWAYS, "unused", Settings.TOPIC, "crates", Settings.PARTITIONS, "3"));

  private String refusalOf(OptionalInt partitions, String policy) {
    return new Destination(OptionalInt.empty(), partitions, Optional.ofNullable(policy))
        .refusal(new Settings(settings))
        .orElse("");
  }

  @Test
  void onlyKafka43And44AreFaulty() {
    assertFalse(Destination.isFaulty(MetadataVersion.IBP_4_2_IV1.featureLevel()));
    assertTrue(Destination.isFaulty(MetadataVersion.IBP_4_3_IV0.featureLevel()));
    assertTrue(Destination.isFaulty(33));
    assertFalse(Destination.isFaulty(34));
  }

  @Test
  void aMissingTopicIsAwaitedOnlyIfItCannotComeWithTooFewPartitions() {
    assertTrue(refusalOf(OptionalInt.empty(), null).contains("does not exist"));
    settings.put(Settings.CREATED_PARTITIONS, "3");
    assertEquals("", refusalOf(OptionalInt.empty(), null));
    settings.remove(Settings.CREATED_PARTITIONS);
    settings.put(Settings.PARTITIONS, "1");
    assertEquals("", refusalOf(OptionalInt.empty(), null));
  }

  @Test
  void aTopicMayHaveMorePartitionsButNotFewer() {
    assertEquals("", refusalOf(OptionalInt.of(4), "delete"));
    assertTrue(refusalOf(OptionalInt.of(2), "delete").contains("only 2 of the 3"));
  }

  @Test
  void onlyStatesThatFailAtAGapMayBeCompacted() {
    OptionalInt three = OptionalInt.of(3);
    assertTrue(refusalOf(three, "compact,delete").contains("lose attributes"));
    assertEquals("", refusalOf(three, null));
    settings.put(Settings.RECORDS, "state");
    assertEquals("", refusalOf(three, "compact") + refusalOf(three, null));
    settings.put(Settings.ON_GAP, "snapshot");
    assertEquals("", refusalOf(three, "delete"));
    assertTrue(refusalOf(three, "compact").contains("no tombstone"));
    assertTrue(refusalOf(three, null).contains("DescribeConfigs"));
  }
}
