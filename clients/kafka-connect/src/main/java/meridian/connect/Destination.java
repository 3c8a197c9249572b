package meridian.connect;

import java.util.Optional;
import java.util.OptionalInt;

/**
 * What Kafka says of its brokers and of the topic.
 *
 * @param faultyBroker the id of a broker of Kafka 4.3 or 4.4, if there is one
 * @param partitions how many the topic has, if it exists
 * @param cleanupPolicy the topic's, if the worker may read it
 */
record Destination(
    OptionalInt faultyBroker, OptionalInt partitions, Optional<String> cleanupPolicy) {
  /** The newest {@code metadata.version} of Kafka 4.3, which is 4.3-IV0. */
  private static final int FIRST_FAULTY_LEVEL = 30;

  /** That of Kafka 4.4, which is 4.4-IV2. */
  private static final int LAST_FAULTY_LEVEL = 33;

  /**
   * Whether a broker may have KAFKA-20734. The newest {@code metadata.version} that it supports is
   * all that it tells of its release.
   */
  static boolean isFaulty(int newestLevel) {
    return newestLevel >= FIRST_FAULTY_LEVEL && newestLevel <= LAST_FAULTY_LEVEL;
  }

  /** Why the connector must not write there, if it must not. */
  Optional<String> refusal(Settings settings) {
    String topic = settings.topic();
    if (faultyBroker.isPresent() && !settings.getBoolean(Settings.BROKERS_FIXED)) {
      return Optional.of(
          "Broker %d runs Kafka 4.3 or 4.4, which can lose committed records (KAFKA-20734). Use another release. If every broker has the fix, set %s to true."
              .formatted(faultyBroker.getAsInt(), Settings.BROKERS_FIXED));
    } else if (partitions.isEmpty()) {
      // A broker may create it with one partition, and a task that waits for another cannot fail.
      boolean isSafe =
          settings.partitions() == 1
              || settings.originals().containsKey(Settings.CREATED_PARTITIONS);
      return isSafe
          ? Optional.empty()
          : Optional.of(
              "The topic %s does not exist. Create it with %d partitions, or set %s."
                  .formatted(topic, settings.partitions(), Settings.CREATED_PARTITIONS));
    } else if (partitions.getAsInt() < settings.partitions()) {
      return Optional.of(
          "The topic %s has only %d of the %d partitions that %s names. Add the others."
              .formatted(topic, partitions.getAsInt(), settings.partitions(), Settings.PARTITIONS));
    } else if (cleanupPolicy.isEmpty() && settings.sendsState()) {
      return settings
          .harmOfCompaction()
          .map(
              harm ->
                  "Grant DescribeConfigs on "
                      + topic
                      + ", to show that it is not compacted: "
                      + harm);
    } else if (cleanupPolicy.orElse("").contains("compact")) {
      return settings
          .harmOfCompaction()
          .map(harm -> "The topic " + topic + " is compacted, but " + harm);
    }
    return Optional.empty();
  }
}
