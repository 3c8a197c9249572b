package meridian.connect;

import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import meridian.client.Write;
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

  /** A large entity at an old position, which the archive gives, can be slow to read. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(30);

  /** The log had come no further than this position at this time. */
  private record Sample(long position, Instant time) {}

  private final int share;
  private final Settings settings;
  private final Meridian client;
  private final ShareOutput output;

  /** The entities of snapshot pages that have not been sent yet, by key. */
  private final Map<String, Entity> unsent = new LinkedHashMap<>();

  /** Whether consumers may have anything of this share, which a new snapshot would replace. */
  private boolean hasSent;

  /** Whether the next records must begin with gap records. */
  private boolean owesGap;

  /** The sample that the watch has yet to reach, or null if there is none. */
  private Sample sample;

  ShareFollower(
      int share, Settings settings, Meridian client, ShareOutput output, boolean hasSent) {
    this.share = share;
    this.settings = settings;
    this.client = client;
    this.output = output;
    this.hasSent = hasSent;
  }

  /** Runs until the client is closed, or throws an obstacle that will not pass. */
  void follow(Cursor start) throws InterruptedException {
    for (Cursor cursor = start; ; cursor = Cursor.snapshot()) {
      try {
        followFrom(cursor);
        return;
      } catch (TooOldException e) {
        acceptGap(e.getMessage());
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
   * A watch with values refuses an entry whose entities together pass 16 MiB, so this reads them
   * one by one. Any other refusal meets this watch too. Gives the cursor after the next event.
   */
  private Cursor sendNextByReads(Cursor cursor) throws InterruptedException {
    try (Watch watch = open(settings.filterOfChanges(share), cursor)) {
      Event event = watch.iterator().next();
      if (event instanceof Event.Entry entry) {
        var states = new HashMap<String, Entity>();
        for (Write write : entry.writes()) {
          states.put(write.key(), read(write.key(), entry.position()));
        }
        output.sendStates(entry, write -> states.get(write.key()));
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
      output.sendStates((Event.Entry) event, write -> write.values().orElseThrow());
    } else {
      output.sendChanges((Event.Entry) event);
    }
  }

  private void handlePage(Event.SnapshotPage page) throws InterruptedException {
    if (page.first()) {
      unsent.clear();
      if (hasSent && !owesGap) {
        acceptGap("its snapshot was interrupted, and cannot be resumed");
      }
    }
    page.entities().forEach(entity -> unsent.merge(entity.key(), entity, ShareFollower::join));
    // A state must be whole, so an entity that is larger than a page waits for its other parts.
    if (!(page.partial() && settings.sendsState())) {
      output.sendSnapshot(page, unsent.values(), owesGap);
      unsent.clear();
      owesGap = false;
      hasSent = true;
    }
  }

  /** Only states are joined, and they show no marks. */
  private static Entity join(Entity start, Entity rest) {
    var attributes = new LinkedHashMap<>(start.attributes());
    attributes.putAll(rest.attributes());
    return new Entity(start.key(), attributes);
  }

  /** Throws unless the settings allow a new snapshot in place of what is missing. */
  private void acceptGap(String reason) {
    String gap = "Meridian no longer has what comes next for share " + share + ": " + reason;
    if (!settings.sendsSnapshotAfterGap()) {
      throw new ConnectException(
          "%s. Nothing has been skipped. To go on from a new snapshot, set %s to \"snapshot\"."
              .formatted(gap, Settings.ON_GAP));
    }
    LOG.warn("{}. Sending gap records and a new snapshot.", gap);
    owesGap = true;
  }

  /**
   * A time at which the log had not passed this event, or the epoch if none is known. Progress has
   * no time of its own, and that it has just come proves nothing, since the watch may be far
   * behind.
   */
  private Instant timeOf(Event.Progress progress) {
    Instant time = Instant.EPOCH;
    if (sample != null && sample.position() <= progress.position()) {
      time = sample.time();
      sample = null;
    }
    if (sample == null) {
      try {
        Instant now = Instant.now();
        sample = new Sample(settings.presentPosition(client.withTimeout(SAMPLE_TIMEOUT)), now);
      } catch (RetryLaterException e) {
        LOG.debug("The lag of share {} is not known: {}", share, e.getMessage());
      }
    }
    return time;
  }
}
