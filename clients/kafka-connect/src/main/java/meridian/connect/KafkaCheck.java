package meridian.connect;

import java.lang.reflect.Field;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DescribeFeaturesOptions;
import org.apache.kafka.clients.admin.SupportedVersionRange;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.storage.OffsetStorageReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks Kafka about a task's {@link Destination}, and throws if that is unfit. */
final class KafkaCheck {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaCheck.class);

  /** Brokers are upgraded, and topics are changed, under a running task. */
  private static final Duration INTERVAL = Duration.ofSeconds(10);

  private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);

  /** A broker that has just died is still listed, and should not hold up a task's start. */
  private static final int BROKER_TIMEOUT_MILLIS = 10_000;

  private final Admin admin;
  private final String topic;
  private final int namedPartitions;

  KafkaCheck(Admin admin, Settings settings) {
    this.admin = admin;
    this.topic = settings.topic();
    this.namedPartitions = settings.partitions();
  }

  /** Checks until the thread is interrupted, and tells of each check that passes. */
  static void repeat(OffsetStorageReader offsets, Settings settings, Runnable passed)
      throws InterruptedException {
    Optional<Admin> admin = adminBehind(offsets);
    if (admin.isEmpty()) {
      LOG.warn("This worker does not let the connector check its brokers and its topic.");
      passed.run();
      return;
    }
    var check = new KafkaCheck(admin.get(), settings);
    while (true) {
      try {
        Optional<String> refusal = check.describe(check.faultyBroker()).refusal(settings);
        if (refusal.isPresent()) {
          LOG.error(refusal.get());
          throw new ConnectException(refusal.get());
        }
        passed.run();
        Thread.sleep(INTERVAL.toMillis());
      } catch (RetriableException e) {
        LOG.warn("Asking Kafka again, after: {}", e.getMessage());
        Thread.sleep(RETRY_PAUSE.toMillis());
      }
    }
  }

  /**
   * Connect tells a task neither its brokers nor its credentials. But the store of its offsets has
   * a client with both, in these private fields of Connect 4.1 to 4.4. Connect closes it.
   */
  private static Optional<Admin> adminBehind(OffsetStorageReader offsets) {
    try {
      var topicAdmin = (Optional<?>) field(field(offsets, "backingStore"), "connectorStoreAdmin");
      return topicAdmin.isEmpty()
          ? Optional.empty()
          : Optional.of((Admin) field(topicAdmin.get(), "admin"));
    } catch (ReflectiveOperationException | ClassCastException e) {
      return Optional.empty();
    }
  }

  private static Object field(Object owner, String name) throws ReflectiveOperationException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  Destination describe(OptionalInt faultyBroker) throws InterruptedException {
    try {
      return new Destination(faultyBroker, OptionalInt.of(partitions()), cleanupPolicy());
    } catch (UnknownTopicOrPartitionException e) {
      return new Destination(faultyBroker, OptionalInt.empty(), Optional.empty());
    }
  }

  /**
   * Only the producer needs a right on the topic. If the admin has none, the setting is trusted.
   */
  private int partitions() throws InterruptedException {
    try {
      var description = answer(admin.describeTopics(List.of(topic)).allTopicNames()).get(topic);
      return description.partitions().size();
    } catch (TopicAuthorizationException e) {
      return namedPartitions;
    }
  }

  private Optional<String> cleanupPolicy() throws InterruptedException {
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    try {
      var config = answer(admin.describeConfigs(List.of(resource)).all()).get(resource);
      return Optional.ofNullable(config.get(TopicConfig.CLEANUP_POLICY_CONFIG))
          .map(entry -> entry.value());
    } catch (TopicAuthorizationException e) {
      return Optional.empty();
    }
  }

  private OptionalInt faultyBroker() throws InterruptedException {
    for (Node broker : answer(admin.describeCluster().nodes())) {
      var options = new DescribeFeaturesOptions().timeoutMs(BROKER_TIMEOUT_MILLIS);
      try {
        options.nodeId(broker.id());
      } catch (NoSuchMethodError e) {
        // Connect 4.1 cannot choose a broker, so the least busy one answers for it.
      }
      SupportedVersionRange levels =
          answer(admin.describeFeatures(options).featureMetadata())
              .supportedFeatures()
              .get("metadata.version");
      if (levels != null && Destination.isFaulty(levels.maxVersion())) {
        return OptionalInt.of(broker.id());
      }
    }
    return OptionalInt.empty();
  }

  private static <T> T answer(KafkaFuture<T> future) throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof ApiException refusal
          ? refusal
          : new ConnectException(e.getCause());
    }
  }
}
