package meridian.client;

import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;

/**
 * The writes and conditions that one run of a transaction's function has buffered, laid over its
 * snapshot.
 *
 * <p>What a write leaves may depend on stored values: the one that it adds to, copies, or is
 * pointed by. Each that is looked at becomes one of the transaction's reads, and no other does.
 */
final class WriteSet {
  final List<Update> updates = new ArrayList<>();
  final List<Condition> conditions = new ArrayList<>();
  private final ReadSet reads;

  WriteSet(ReadSet reads) {
    this.reads = reads;
  }

  boolean isEmpty() {
    return updates.isEmpty() && conditions.isEmpty();
  }

  void require(Condition condition) {
    conditions.add(
        condition.afterWrites(updates.stream().mapToInt(update -> update.toWrites().size()).sum()));
  }

  /**
   * Buffers an update. The cluster takes pointers and copies from the state before the transaction,
   * so this fills in those that earlier writes have changed.
   */
  void add(Update update) {
    String key = update.key;
    if (update.pointer != null && isWritten(update.pointer)) {
      Value pointer = get(update.pointer);
      if (pointer == null) {
        return;
      } else if (!(pointer instanceof Value.Text)) {
        throw declined("wrong_type", update.pointer, pointer);
      }
      key = pointer.asText();
    }
    var edits = new ArrayList<>(update.edits);
    edits.replaceAll(
        edit ->
            edit instanceof Edit.Copy copy && isWritten(copy.source())
                ? new Edit.Assign(copy.attribute(), get(copy.source()))
                : edit);
    Field unresolved = key == null ? update.pointer : null;
    updates.add(
        new Update(
            key, unresolved, update.removesEntity, update.erasesEntity, edits, update.marks));
  }

  /** What the run has set of the attributes that it read by name. A rehearsal announces that. */
  List<Map<String, Object>> announcement() {
    var left = new LinkedHashMap<Field, Map<String, Object>>();
    for (Update update : updates) {
      for (Edit edit : update.edits) {
        if (update.key != null && edit instanceof Edit.Assign assign) {
          var field = new Field(update.key, edit.attribute());
          left.computeIfAbsent(field, Field::toJson).put("value", assign.value());
        }
      }
    }
    left.keySet().removeIf(field -> !reads.hasReadByName(field));
    return List.copyOf(left.values());
  }

  /** Reads attributes that have been fetched. With none named, it reads the whole entity. */
  Entity entity(String key, List<String> attributes) {
    var names = new LinkedHashSet<>(attributes);
    if (attributes.isEmpty()) {
      var all = new TreeSet<>(reads.namesOf(key));
      updates.stream()
          .filter(update -> update.key == null || update.key.equals(key))
          .forEach(update -> update.edits.forEach(edit -> all.add(edit.attribute())));
      names.addAll(all);
    }
    var values = new LinkedHashMap<String, Value>();
    for (String name : names) {
      Value value = get(new Field(key, name));
      if (value != null) {
        values.put(name, value);
      }
    }
    return new Entity(key, values);
  }

  /** The keys whose attribute has this value, as the writes so far leave them. */
  List<String> search(String attribute, Value value) {
    var hits = new TreeSet<>(reads.search(attribute, value));
    for (Update update : updates) {
      String key = editsOf(update, attribute).isEmpty() ? null : target(update);
      if (key != null && areEqual(get(new Field(key, attribute)), value)) {
        hits.add(key);
      } else if (key != null) {
        hits.remove(key);
      }
    }
    return List.copyOf(hits);
  }

  /** What the writes so far leave in an attribute. Null is absent. */
  private Value get(Field field) {
    Deque<Edit> edits = editsThatCount(field);
    Value value = edits.isEmpty() || edits.getFirst() instanceof Edit.Add ? reads.get(field) : null;
    for (Edit edit : edits) {
      if (edit instanceof Edit.Assign assign) {
        value = assign.value();
      } else if (edit instanceof Edit.Copy copy) {
        value = reads.get(copy.source());
      } else {
        value = sum(field, value == null ? new Value.Int(0) : value, ((Edit.Add) edit).amount());
      }
    }
    return value;
  }

  private boolean isWritten(Field field) {
    return !editsThatCount(field).isEmpty();
  }

  /** An attribute's edits in order, from the last that replaced its value. */
  private Deque<Edit> editsThatCount(Field field) {
    var counted = new ArrayDeque<Edit>();
    for (int at = updates.size() - 1; at >= 0; at--) {
      Update update = updates.get(at);
      if (update.key != null && !update.key.equals(field.entity())) {
        continue;
      }
      List<Edit> edits = editsOf(update, field.attribute());
      if (edits.isEmpty() || !field.entity().equals(target(update))) {
        continue;
      }
      for (int nth = edits.size() - 1; nth >= 0; nth--) {
        counted.addFirst(edits.get(nth));
        if (!(edits.get(nth) instanceof Edit.Add)) {
          return counted;
        }
      }
    }
    return counted;
  }

  private static List<Edit> editsOf(Update update, String attribute) {
    var edits = new ArrayList<Edit>();
    if (update.removesEntity) {
      edits.add(new Edit.Assign(attribute, null));
    }
    update.edits.stream().filter(edit -> edit.attribute().equals(attribute)).forEach(edits::add);
    return edits;
  }

  /** The key that an update writes to, or null if its pointer holds none. */
  private String target(Update update) {
    if (update.pointer == null) {
      return update.key;
    }
    return reads.get(update.pointer) instanceof Value.Text key ? key.value() : null;
  }

  /** Adds as the cluster does: two integers make an integer, and any other two numbers a float. */
  private Value sum(Field field, Value found, Value amount) {
    if (exactly(found) == null) {
      throw declined("wrong_type", field, found);
    }
    if (found instanceof Value.Int && amount instanceof Value.Int) {
      long total = found.asLong() + amount.asLong();
      if (total > found.asLong() == amount.asLong() > 0) {
        return new Value.Int(total);
      }
    } else if (Double.isFinite(found.asDouble() + amount.asDouble())) {
      return new Value.Real(found.asDouble() + amount.asDouble());
    }
    throw declined("overflow", field, found);
  }

  private DeclinedException declined(String reason, Field field, Value found) {
    return new DeclinedException(reads.position(), reason, -1, Map.of(field, Optional.of(found)));
  }

  /** Compares as the cluster does: integers and floats exactly, by value. */
  private static boolean areEqual(Value first, Value second) {
    if (exactly(first) != null && exactly(second) != null) {
      return exactly(first).compareTo(exactly(second)) == 0;
    }
    return Objects.equals(first, second);
  }

  /** Gives null for anything but a number. */
  private static BigDecimal exactly(Value value) {
    if (value instanceof Value.Int whole) {
      return BigDecimal.valueOf(whole.value());
    }
    return value instanceof Value.Real real ? new BigDecimal(real.value()) : null;
  }
}
