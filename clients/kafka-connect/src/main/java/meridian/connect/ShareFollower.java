package meridian.connect;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Lock;
import meridian.client.At;
import meridian.client.Cursor;
import meridian.client.Entity;
import meridian.client.Event;
import meridian.client.Filter;
import meridian.client.InvalidRequestException;
import meridian.client.Meridian;
import meridian.client.RetryLaterException;
import meridian.client.TooOldException;
import meridian.client.Watch;
import org.apache.kafka.connect.errors.ConnectException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows one share of the entities. It never skips: where Meridian no longer has what comes next,
 * it fails, or announces the gap and starts again from a snapshot.
 */
final class ShareFollower {
  private static final Logger LOG = LoggerFactory.getLogger(ShareFollower.class);

  /** Events wait while the log's position is asked for, so that is given up on quickly. */
  private static final Duration SAMPLE_TIMEOUT = Duration.ofSeconds(1);

  /** The log's position is asked for at most this often. */
  private static final Duration SAMPLE_INTERVAL = Duration.ofMillis(500);

  /**
   * The most that the shares' watches hold of one entry's states, together and each. Every share
   * meets a wide transaction at the same moment.
   */
  private static final int ENTRY_BYTES = 64 << 20;

  private static final int ENTRY_BYTES_OF_SHARE = 4 << 20;

  /** A large entity at an old position, which the archive gives, can be slow to read. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  /** The log had come no further than this position at this time. */
  private record Sample(long position, Instant time) {}

  private final int share;
  private final Settings settings;
  private final Meridian client;
  private final ShareOutput output;

  /** Lets one of a task's shares at a time hold an entity that it has read, which may be large. */
  private final Lock reading;

  /** Whether consumers may have anything of this share, which a new snapshot would replace. */
  private boolean hasSent;

  /** Whether the next records must begin with gap records. */
  private boolean owesGap;

  /** The sample that the watch has yet to reach, or null if there is none. */
  private Sample sample;

  private long sampleDueNanos = System.nanoTime();

  ShareFollower(
      int share,
      Settings settings,
      Meridian client,
      ShareOutput output,
      Lock reading,
      boolean hasSent) {
    this.share = share;
    this.settings = settings;
    this.client = client;
    this.output = output;
    this.reading = reading;
    this.hasSent = hasSent;
  }

  /** Runs until the client is closed, or throws an obstacle that will not pass. */
  void follow() throws InterruptedException {
    for (Cursor cursor = output.offset().cursor(); ; ) {
      try {
        takeSample();
        followFrom(cursor);
        return;
      } catch (TooOldException e) {
        acceptGap(e.getMessage());
        // With the bookmark, the snapshot is refused by a cluster that has lost what was sent.
        cursor = new Cursor.InSnapshot("", Offset.bookmarkOf(output.offset().cursor()));
      } catch (InvalidRequestException e) {
        throw new ConnectException(
            "Meridian will not go on with share %d: %s. If that is because the cluster has been restored, the topic may hold writes that it has lost, so start a new connector with a new topic."
                .formatted(share, e.getMessage()),
            e);
      }
    }
  }

  /** Returns once the client has been closed. */
  private void followFrom(Cursor start) throws InterruptedException {
    for (Cursor cursor = start; ; ) {
      try (Watch watch = open(settings.filter(share), cursor)) {
        if (settings.sendsState()) {
          watch.limitEntries(Math.min(ENTRY_BYTES_OF_SHARE, ENTRY_BYTES / settings.shares()));
        }
        for (Event event : watch) {
          handle(event);
          cursor = event.cursor();
        }
        return;
      } catch (InvalidRequestException e) {
        if (!(settings.sendsState() && cursor instanceof Cursor.After)) {
          throw e;
        }
        cursor = sendNextByReads(cursor);
      }
    }
  }

  /**
   * An entry's entities may be too much for a watch with values, so this reads them one by one. Any
   * other refusal meets this watch too. Gives the cursor after the next event.
   */
  private Cursor sendNextByReads(Cursor cursor) throws InterruptedException {
    try (Watch watch = open(settings.filterOfChanges(share), cursor)) {
      Event event = watch.iterator().next();
      if (event instanceof Event.Entry entry) {
        Instant time = timeOf(entry);
        reading.lockInterruptibly();
        try {
          output.sendStates(entry, time, write -> read(write.key(), entry.position()));
        } finally {
          reading.unlock();
        }
      } else {
        handle(event);
      }
      return event.cursor();
    }
  }

  private Entity read(String key, long position) throws InterruptedException {
    Meridian patient = client.withTimeout(READ_TIMEOUT);
    try {
      return Retries.untilAnswered(() -> patient.read(At.position(position), List.of(key)))
          .get(key);
    } catch (InvalidRequestException e) {
      throw new ConnectException(
          "The state of %s at position %d cannot be read: %s"
              .formatted(key, position, e.getMessage()),
          e);
    }
  }

  private Watch open(Filter filter, Cursor start) throws InterruptedException {
    return Retries.untilAnswered(() -> client.watch(filter, start));
  }

  private void handle(Event event) throws InterruptedException {
    if (event instanceof Event.SnapshotPage page) {
      handlePage(page);
    } else if (event instanceof Event.Progress progress) {
      output.sendProgress(progress, timeOf(progress));
      hasSent = true;
    } else if (settings.sendsState()) {
      output.sendStates((Event.Entry) event, timeOf(event), write -> write.values().orElseThrow());
    } else {
      output.sendChanges((Event.Entry) event, timeOf(event));
    }
  }

  private void handlePage(Event.SnapshotPage page) throws InterruptedException {
    if (page.first() && hasSent && !owesGap) {
      acceptGap("its snapshot was interrupted, and cannot be resumed");
    }
    Instant time = page.more() ? Instant.EPOCH : timeOf(page);
    if (settings.sendsState()) {
      sendWholeEntities(page, time);
    } else {
      output.sendSnapshot(page, time, page.entities(), owesGap);
    }
    owesGap = false;
    hasSent = true;
  }

  /** A state must be whole, so an entity that spans pages is read, and sent with the first. */
  private void sendWholeEntities(Event.SnapshotPage page, Instant time)
      throws InterruptedException {
    String sent = page.first() ? "" : output.offset().entitySent();
    String unfinished = output.offset().unfinishedAfter(page);
    var entities = new ArrayList<>(page.entities());
    entities.removeIf(entity -> entity.key().equals(sent) || entity.key().equals(unfinished));
    if (unfinished.isEmpty() || unfinished.equals(sent)) {
      output.sendSnapshot(page, time, entities, owesGap);
      return;
    }
    reading.lockInterruptibly();
    try {
      Entity whole = read(unfinished, page.position());
      // It is empty if it has been erased and purged since.
      if (!whole.attributes().isEmpty()) {
        entities.add(whole);
      }
      output.sendSnapshot(page, time, entities, owesGap);
    } finally {
      reading.unlock();
    }
  }

  /** Throws unless the settings allow a new snapshot in place of what is missing. */
  private void acceptGap(String reason) {
    String gap = "Meridian no longer has what comes next for share " + share + ": " + reason;
    if (!settings.sendsSnapshotAfterGap()) {
      throw new ConnectException(
          "%s. Nothing has been skipped. To go on from a new snapshot, set %s to \"snapshot\". If the topic is compacted, delete it, and start a new connector with a new topic."
              .formatted(gap, Settings.ON_GAP));
    }
    LOG.warn("{}. Sending gap records and a new snapshot.", gap);
    owesGap = true;
  }

  /**
   * A time at which the log had not passed this event, or the epoch if none is known. Only an entry
   * has a time of its own, which is wrong if it is in the future. That an event has just come
   * proves nothing, since the watch may be far behind.
   */
  private Instant timeOf(Event event) {
    if (event instanceof Event.Entry entry
        && entry.time().filter(Instant.now()::isAfter).isPresent()) {
      return entry.time().get();
    }
    Instant time = Instant.EPOCH;
    if (sample != null && sample.position() <= event.position()) {
      time = sample.time();
      sample = null;
    }
    takeSample();
    return time;
  }

  private void takeSample() {
    if (sample != null || System.nanoTime() - sampleDueNanos < 0) {
      return;
    }
    try {
      Instant now = Instant.now();
      sample = new Sample(settings.position(client.withTimeout(SAMPLE_TIMEOUT), At.recent()), now);
    } catch (RetryLaterException e) {
      LOG.debug("The lag of share {} is not known: {}", share, e.getMessage());
    }
    sampleDueNanos = System.nanoTime() + SAMPLE_INTERVAL.toNanos();
  }
}
