package meridian.connect;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import meridian.client.At;
import meridian.client.Entity;
import meridian.client.Event;
import meridian.client.InvalidRequestException;
import meridian.client.Meridian;
import meridian.client.Value;
import meridian.client.Write;
import org.apache.kafka.connect.errors.ConnectException;

/**
 * Finds each written entity as it was just after the write.
 *
 * <p>One read serves a run of entries. It gets all of their entities at the first entry's position,
 * and the entries' writes are then applied in turn. A read for every write could not keep up with a
 * busy entity; see journal/kafka-connector.md.
 */
final class StateReader {
  /** The most entities that one read may name. No entry writes more. */
  private static final int MOST_KEYS = 1_000;

  /** Takes the entries in order. */
  interface Sink {
    /** The states include those of all the entities that the entry wrote, until it returns. */
    void accept(Event.Entry entry, Map<String, Entity> states) throws InterruptedException;
  }

  private final Meridian client;
  private final Sink sink;
  private final List<Event.Entry> run = new ArrayList<>();
  private final Set<String> keysInRun = new HashSet<>();

  StateReader(Meridian client, Sink sink) {
    this.client = client;
    this.sink = sink;
  }

  /** Takes a watch's next entry. The sink gets it by the next {@link #flush}. */
  void add(Event.Entry entry) throws InterruptedException {
    List<String> keys = keysOf(List.of(entry));
    if (keysInRun.size() + keys.size() > MOST_KEYS) {
      flush();
    }
    run.add(entry);
    keysInRun.addAll(keys);
  }

  /** Gives the sink every entry that has been added. */
  void flush() throws InterruptedException {
    if (!run.isEmpty()) {
      deliver(run);
      run.clear();
      keysInRun.clear();
    }
  }

  private void deliver(List<Event.Entry> entries) throws InterruptedException {
    Event.Entry first = entries.get(0);
    Map<String, Entity> states;
    try {
      states = new HashMap<>(read(first.position(), keysOf(entries)));
    } catch (InvalidRequestException e) {
      // Together the entities may be more than one read can give.
      if (entries.size() > 1) {
        deliver(entries.subList(0, entries.size() / 2));
        deliver(entries.subList(entries.size() / 2, entries.size()));
        return;
      }
      states = readOneByOne(first);
    }
    sink.accept(first, states);
    for (Event.Entry entry : entries.subList(1, entries.size())) {
      for (Write write : entry.writes()) {
        states.put(write.key(), apply(write, states.get(write.key())));
      }
      sink.accept(entry, states);
    }
  }

  private static Entity apply(Write write, Entity before) {
    var attributes = new TreeMap<>(write.removed() ? Map.<String, Value>of() : before.attributes());
    attributes.putAll(write.set());
    attributes.keySet().removeAll(write.unset());
    return new Entity(write.key(), attributes);
  }

  private Map<String, Entity> readOneByOne(Event.Entry entry) throws InterruptedException {
    var states = new HashMap<String, Entity>();
    for (Write write : entry.writes()) {
      try {
        states.putAll(read(entry.position(), List.of(write.key())));
      } catch (InvalidRequestException e) {
        throw new ConnectException(
            "The state of %s at position %d cannot be read: %s"
                .formatted(write.key(), entry.position(), e.getMessage()),
            e);
      }
    }
    return states;
  }

  private Map<String, Entity> read(long position, Collection<String> keys)
      throws InterruptedException {
    return Retries.untilAnswered(() -> client.read(At.position(position), keys)).entities();
  }

  private static List<String> keysOf(List<Event.Entry> entries) {
    return entries.stream().flatMap(it -> it.writes().stream()).map(Write::key).distinct().toList();
  }
}
