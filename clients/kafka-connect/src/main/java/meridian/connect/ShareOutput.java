package meridian.connect;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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

  /** An entry's records are handed over whenever they have this many characters. */
  private static final int BATCH_CHARACTERS = 1 << 20;

  /**
   * A snapshot has no time of its own, and the writes that follow it may be a little older than its
   * arrival. It is dated this much earlier, so that they can keep their own times.
   */
  private static final Duration SNAPSHOT_AGE = Duration.ofMinutes(1);

  /** Works something out from a write, and may wait to do so. */
  interface OfWrite<T> {
    T of(Write write) throws InterruptedException;
  }

  /** A record that has yet to be given its offset. Kafka chooses a null partition or timestamp. */
  private record Draft(String topic, Integer partition, String key, String value, Long timestamp) {}

  private final int share;
  private final Settings settings;
  private final Handoff<Batch> batches;
  private final Payloads payloads;
  private final Map<String, String> sourcePartition;
  private final String fixedSettings;

  private Offset offset;

  /** The first event is always reported, so that even an idle share has an offset. */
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

  /** How far the share has been handed over. */
  Offset offset() {
    return offset;
  }

  /** Sends what each of an entry's writes asked for. */
  void sendChanges(Event.Entry entry, Instant completeAt) throws InterruptedException {
    sendWrites(entry, completeAt, write -> payloads.change(entry, write));
  }

  /** Sends the state in which an entry left each entity that it wrote. */
  void sendStates(Event.Entry entry, Instant completeAt, OfWrite<Entity> stateAfter)
      throws InterruptedException {
    sendWrites(entry, completeAt, write -> payloads.state(entry, write, stateAfter.of(write)));
  }

  /** Sends the writes that have not been sent yet, and holds only a batch of them at a time. */
  private void sendWrites(Event.Entry entry, Instant completeAt, OfWrite<String> payload)
      throws InterruptedException {
    // Kafka refuses a time in the future, which entries keep after a node's clock has leapt.
    Instant now = Instant.now();
    long timestamp = timestampFor(entry.time().filter(now::isAfter).orElse(now));
    var drafts = new ArrayList<Draft>();
    long characters = 0;
    for (int index = offset.writesSent(); index < entry.writes().size(); index++) {
      if (characters >= BATCH_CHARACTERS) {
        handOver(drafts, offset.within(entry, index, timestamp));
        drafts.clear();
        characters = 0;
      }
      Write write = entry.writes().get(index);
      String value = payload.of(write);
      drafts.add(forEntity(write.key(), value, timestamp));
      characters += value == null ? 0 : value.length();
    }
    finish(entry, completeAt, timestamp, drafts);
  }

  /** A share's timestamps never fall, so a consumer that goes by them keeps the last state. */
  private long timestampFor(Instant time) {
    return Math.max(offset.timestamp(), time.toEpochMilli());
  }

  /** Sends these entities for a page, after a gap record for each partition if need be. */
  void sendSnapshot(
      Event.SnapshotPage page, Instant completeAt, List<Entity> entities, boolean followsGap)
      throws InterruptedException {
    long timestamp =
        page.first() || offset.timestamp() == 0
            ? timestampFor(Instant.now().minus(SNAPSHOT_AGE))
            : offset.timestamp();
    var drafts = new ArrayList<Draft>();
    if (followsGap) {
      // A compacted topic needs a key, and this one is reserved, so no entity has it.
      String key = "_meridian/gap/" + share;
      for (int partition = 0; partition < settings.partitions(); partition++) {
        drafts.add(
            new Draft(settings.topic(), partition, key, payloads.gap(page.position()), timestamp));
      }
    }
    for (Entity entity : entities) {
      String value =
          settings.sendsState()
              ? payloads.snapshotState(page.position(), entity)
              : payloads.snapshotChange(page.position(), entity);
      drafts.add(forEntity(entity.key(), value, timestamp));
    }
    finish(page, completeAt, timestamp, drafts);
  }

  /** Notes that no write came before this event, which the log had not passed at the given time. */
  void sendProgress(Event.Progress progress, Instant completeAt) throws InterruptedException {
    finish(progress, completeAt, offset.timestamp(), new ArrayList<>());
  }

  private Draft forEntity(String key, String value, long timestamp) {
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

  /** Sends the last of an event's records. */
  private void finish(Event event, Instant completeAt, long timestamp, List<Draft> drafts)
      throws InterruptedException {
    Offset next = offset.after(event, completeAt, timestamp);
    boolean isInSnapshot = event instanceof Event.SnapshotPage page && page.more();
    if (!isInSnapshot && System.nanoTime() - progressDueNanos >= 0) {
      progressDueNanos = System.nanoTime() + PROGRESS_INTERVAL.toNanos();
      String value = payloads.progress(event.position(), Lag.secondsSince(next.completeAt()));
      drafts.add(new Draft(settings.progressTopic(), null, Integer.toString(share), value, null));
    }
    handOver(drafts, next);
  }

  /**
   * Only the last record moves the offset. A worker on which transactions have been turned off may
   * then repeat part of a batch, but cannot skip the rest of it.
   */
  private void handOver(List<Draft> drafts, Offset next) throws InterruptedException {
    Map<String, Object> before = offset.toMap(fixedSettings);
    offset = next;
    var records = new ArrayList<SourceRecord>(drafts.size());
    for (Draft draft : drafts) {
      boolean isLast = records.size() == drafts.size() - 1;
      records.add(
          new SourceRecord(
              sourcePartition,
              isLast ? next.toMap(fixedSettings) : before,
              draft.topic(),
              draft.partition(),
              Schema.STRING_SCHEMA,
              draft.key(),
              // Some converters make a tombstone only of a null that has no schema.
              draft.value() == null ? null : Schema.OPTIONAL_STRING_SCHEMA,
              draft.value(),
              draft.timestamp()));
    }
    batches.put(new Batch(share, records, offset.completeAt()));
  }
}
