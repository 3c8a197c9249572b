package meridian.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Looks in the stream for a request whose id has been forgotten, and which can no longer run. */
final class StreamSearch {
  private static final List<String> NO_ATTRIBUTE = List.of("-");

  private final Session session;
  private final Call<?> sent;
  private final Deadline deadline;
  private final long lookAfter;
  private final List<OptionalLong> positions;

  /** If the request ever ran, it did so at or before this position. */
  private long last;

  StreamSearch(Session session, Call<?> sent, Deadline deadline) {
    this.session = session;
    this.sent = sent;
    this.deadline = deadline;
    this.lookAfter = sent.lookAfter.orElseThrow();
    this.positions = new ArrayList<>(Collections.nCopies(sent.parts.size(), OptionalLong.empty()));
  }

  List<OptionalLong> find() {
    List<String> keys =
        sent.parts.stream()
            .map(part -> part.key)
            .filter(Objects::nonNull)
            .distinct()
            .sorted()
            .toList();
    if (!keys.isEmpty()) {
      last = latestPosition(keys.get(0));
      lookUnder(keys);
    } else {
      last = latestPosition(sent.pointers.isEmpty() ? "-" : sent.pointers.get(0).entity());
      lookForUnknownKeys();
    }
    return List.copyOf(positions);
  }

  private long latestPosition(String readable) {
    var read =
        new Call<>(
            "read",
            At.latest().read(List.of(readable), NO_ATTRIBUTE),
            answer -> answer.integer("position"),
            new Anchor());
    // Only a plain write's own region knows of the writes that it has yet to merge.
    if (sent.isPlainWrite()) {
      read.region = sent.parts.get(0).stamp.region();
      if (read.region == Answer.NO_REGION) {
        throw new InvalidRequestException(
            "the write's region is not known, since a proxy removed the header "
                + Answer.REGION_HEADER);
      }
    }
    return session.query(read, deadline);
  }

  private void lookForUnknownKeys() {
    try {
      lookThrough(Filter.all());
    } catch (ForbiddenException e) {
      // The token may not read every key, so find those that the writes' pointers can have meant.
      List<String> keys = keysPointedTo();
      if (sent.pointers.isEmpty()) {
        throw e;
      } else if (!keys.isEmpty()) {
        lookUnder(keys);
      }
    }
  }

  /** Every key that the request's pointers have held since it was made, in order. */
  private List<String> keysPointedTo() {
    var held = new TreeSet<String>();
    Consumer<Value> hold =
        value -> {
          if (value instanceof Value.Text key && !key.value().isEmpty()) {
            held.add(key.value());
          }
        };
    for (Field pointer : sent.pointers) {
      Map<String, Object> read =
          At.position(lookAfter).read(List.of(pointer.entity()), List.of(pointer.attribute()));
      session
          .query("read", read, Snapshot::fromJson, new Anchor(), deadline)
          .get(pointer.entity())
          .get(pointer.attribute())
          .ifPresent(hold);
      follow(
          Filter.key(pointer.entity()),
          entry ->
              entry.writes().forEach(write -> hold.accept(write.set().get(pointer.attribute()))));
    }
    return List.copyOf(held);
  }

  /**
   * The keys are sorted. If the token may not read all that they share, they are split where they
   * differ.
   */
  private void lookUnder(List<String> keys) {
    Filter filter = filterFor(keys.get(0), keys.get(keys.size() - 1));
    try {
      lookThrough(filter);
    } catch (ForbiddenException e) {
      if (keys.size() == 1) {
        throw e;
      }
      int cut = 1;
      while (!filterFor(keys.get(0), keys.get(cut)).equals(filter)) {
        cut++;
      }
      lookUnder(keys.subList(0, cut));
      lookUnder(keys.subList(cut, keys.size()));
    }
  }

  private void lookThrough(Filter filter) {
    follow(
        filter,
        entry ->
            entry
                .id()
                .filter(this::isFromSender)
                .ifPresent(
                    id -> {
                      long at = id.sequence() - sent.parts.get(0).sequence;
                      if (at >= 0 && at < positions.size()) {
                        positions.set((int) at, OptionalLong.of(entry.position()));
                      }
                    }));
  }

  private void follow(Filter filter, Consumer<Event.Entry> visitor) {
    // It looks only for ids and possible keys, so it does not matter whether a write has lost.
    Duration timeout = Duration.ofNanos(deadline.nanosLeft());
    try (var watch = new Watch(session, filter.withMarks(), Cursor.after(lookAfter), timeout)) {
      long through = lookAfter;
      while (through < last && positions.contains(OptionalLong.empty())) {
        Event event = watch.next(deadline);
        session.requireOpen();
        if (event instanceof Event.Entry entry) {
          visitor.accept(entry);
        }
        through = event.position();
      }
    }
  }

  /** Any holder but the sender sees the sender's name before the client's. */
  private boolean isFromSender(Event.Id id) {
    return id.client().equals(sent.clientName)
        || id.client().equals(sent.holder + ":" + sent.clientName);
  }

  /** Passes both keys, and all between them. */
  private static Filter filterFor(String first, String last) {
    if (first.equals(last)) {
      return Filter.key(first);
    }
    String shared = first;
    while (!last.startsWith(shared)) {
      shared = shared.substring(0, shared.offsetByCodePoints(shared.length(), -1));
    }
    return Filter.prefix(shared);
  }
}
