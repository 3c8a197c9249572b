package meridian.connect;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import meridian.client.Entity;
import meridian.client.Event;
import meridian.client.Write;
import org.apache.commons.codec.digest.MurmurHash2;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.source.SourceRecord;

/** Turns one share's events into batches of records, and keeps the share's offset. */
final class ShareOutput {
  /** Connect saves an offset only with a record, so an idle share would fall out of the stream. */
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  /** The seed with which Kafka's producers hash a key to choose its partition. */
  private static final int KAFKA_SEED = 0x9747b28c;

  /** A record that has yet to be given its offset. Kafka chooses a null partition or timestamp. */
  private record Draft(String topic, Integer partition, String key, String value, Long timestamp) {}

  private final int share;
  private final Settings settings;
  private final Handoff<Batch> batches;
  private final Payloads payloads;
  private final Map<String, String> sourcePartition;
  private final String fixedSettings;

  private Offset offset;

  /** The first event is always reported, since that fixes where a start from now is. */
  private long progressDueNanos = System.nanoTime();

  ShareOutput(int share, Settings settings, Offset start, Handoff<Batch> batches) {
    this.share = share;
    this.settings = settings;
    this.batches = batches;
    this.payloads = new Payloads(share);
    this.sourcePartition = Offset.sourcePartition(share);
    this.fixedSettings = settings.fixedPart();
    this.offset = start;
  }

  /** Sends what each of an entry's writes asked for. */
  void sendChanges(Event.Entry entry) throws InterruptedException {
    sendWrites(entry, write -> payloads.change(entry, write));
  }

  /** Sends the state in which an entry left each entity that it wrote. */
  void sendStates(Event.Entry entry, Function<Write, Entity> stateAfter)
      throws InterruptedException {
    sendWrites(entry, write -> payloads.state(entry, write, stateAfter.apply(write)));
  }

  private void sendWrites(Event.Entry entry, Function<Write, String> payload)
      throws InterruptedException {
    Long timestamp = entry.time().map(Instant::toEpochMilli).orElse(null);
    var drafts = new ArrayList<Draft>();
    for (Write write : entry.writes()) {
      drafts.add(forEntity(write.key(), payload.apply(write), timestamp));
    }
    send(entry, entry.time().orElse(Instant.EPOCH), drafts);
  }

  /**
   * Sends the entities of a snapshot through this page, after a gap record for each partition if
   * need be.
   */
  void sendSnapshot(Event.SnapshotPage page, Collection<Entity> entities, boolean followsGap)
      throws InterruptedException {
    var drafts = new ArrayList<Draft>();
    if (followsGap) {
      // A compacted topic needs a key, and this one is reserved, so no entity has it.
      String key = "_meridian/gap/" + share;
      for (int partition = 0; partition < settings.partitions(); partition++) {
        drafts.add(
            new Draft(settings.topic(), partition, key, payloads.gap(page.position()), null));
      }
    }
    for (Entity entity : entities) {
      String value =
          settings.sendsState()
              ? payloads.snapshotState(page.position(), entity)
              : payloads.snapshotChange(page.position(), entity);
      drafts.add(forEntity(entity.key(), value, null));
    }
    send(page, Instant.EPOCH, drafts);
  }

  /** Notes that no write came before this event, which the log had not passed at the given time. */
  void sendProgress(Event.Progress progress, Instant completeAt) throws InterruptedException {
    send(progress, completeAt, new ArrayList<>());
  }

  private Draft forEntity(String key, String value, Long timestamp) {
    return new Draft(
        settings.topic(), partitionOf(key, settings.partitions()), key, value, timestamp);
  }

  /**
   * The partition that Kafka would choose among this many. It is chosen here so that an entity
   * never moves, and gap records reach all that hold entities, even if the topic gains partitions.
   */
  static int partitionOf(String key, int count) {
    byte[] bytes = key.getBytes(StandardCharsets.UTF_8);
    return (MurmurHash2.hash32(bytes, bytes.length, KAFKA_SEED) & Integer.MAX_VALUE) % count;
  }

  private void send(Event event, Instant completeAt, List<Draft> drafts)
      throws InterruptedException {
    Offset before = offset;
    offset = offset.advancedTo(event.cursor(), completeAt);
    boolean isInSnapshot = event instanceof Event.SnapshotPage page && page.more();
    if (!isInSnapshot && System.nanoTime() - progressDueNanos >= 0) {
      progressDueNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
      String value = payloads.progress(event.position(), Lag.secondsSince(offset.completeAt()));
      drafts.add(new Draft(settings.progressTopic(), null, Integer.toString(share), value, null));
    }

    // Only the last record moves the offset past the event. A worker on which transactions have
    // been turned off may then repeat part of an event, but cannot skip the rest of it.
    var records = new ArrayList<SourceRecord>(drafts.size());
    for (Draft draft : drafts) {
      boolean isLast = records.size() == drafts.size() - 1;
      records.add(
          new SourceRecord(
              sourcePartition,
              (isLast ? offset : before).toMap(fixedSettings),
              draft.topic(),
              draft.partition(),
              Schema.STRING_SCHEMA,
              draft.key(),
              Schema.OPTIONAL_STRING_SCHEMA,
              draft.value(),
              draft.timestamp()));
    }
    batches.put(new Batch(share, records, offset.completeAt()));
  }
}
