package meridian.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Some changes to one entity. It is immutable: each method returns a new update. Several changes to
 * one attribute apply in turn.
 *
 * <p>A plain write can only {@link #set} and {@link #unset} attributes of a named entity.
 * Everything else needs {@link Meridian#writeIf} or {@link Meridian#transact}.
 */
public final class Update {
  // Exactly one of these two is null.
  final String key;
  final Field pointer;

  final boolean removesEntity;
  final boolean erasesEntity;
  final List<Edit> edits;

  /** A number or a time, under the name {@code as_of} or {@code set_as_of}. */
  final Map<String, Object> marks;

  private Update(String key, Field pointer, boolean removesEntity, List<Edit> edits) {
    this(key, pointer, removesEntity, false, edits, Map.of());
  }

  Update(
      String key,
      Field pointer,
      boolean removesEntity,
      boolean erasesEntity,
      List<Edit> edits,
      Map<String, Object> marks) {
    this.marks = marks;
    this.key = key;
    this.pointer = pointer;
    this.removesEntity = removesEntity;
    this.erasesEntity = erasesEntity;
    this.edits = edits;
  }

  /** Starts an update of the entity with this key, which need not exist. */
  public static Update of(String key) {
    return new Update(Objects.requireNonNull(key, "key"), null, false, List.of());
  }

  /**
   * Starts an update of the entity whose key this attribute holds just before the commit. It is
   * skipped if the attribute is absent. In a transaction's function, earlier writes count.
   */
  public static Update ofKeyIn(String entity, String attribute) {
    return new Update(null, new Field(entity, attribute), false, List.of());
  }

  /** Removes the whole entity, before any other change in the same update. */
  public static Update remove(String key) {
    return new Update(Objects.requireNonNull(key, "key"), null, true, List.of());
  }

  /** Like {@link #remove}, but the entity's history so far goes too: see {@link Meridian#erase}. */
  public static Update erase(String key) {
    return new Update(Objects.requireNonNull(key, "key"), null, true, true, List.of(), Map.of());
  }

  /** Gives an attribute a {@linkplain Value#of value}. */
  public Update set(String attribute, Object value) {
    return with(List.of(new Edit.Assign(attribute, Value.of(value))));
  }

  /** Gives each of the attributes its {@linkplain Value#of value}. */
  public Update setAll(Map<String, ?> values) {
    var added = new ArrayList<Edit>(values.size());
    // A map's order may differ in each process, and a resend must be the same request.
    new TreeMap<String, Object>(values)
        .forEach((attribute, value) -> added.add(new Edit.Assign(attribute, Value.of(value))));
    return with(added);
  }

  /** Removes an attribute. */
  public Update unset(String attribute) {
    return with(List.of(new Edit.Assign(attribute, null)));
  }

  /** Adds to a number, where the transaction commits. An absent attribute counts as 0. */
  public Update add(String attribute, Number amount) {
    return with(List.of(new Edit.Add(attribute, Value.of(amount))));
  }

  /**
   * Gives an attribute the value that the source has just before the commit. In a transaction's
   * function, earlier writes count.
   */
  public Update copy(String attribute, Field source) {
    return with(List.of(new Edit.Copy(attribute, Objects.requireNonNull(source, "source"))));
  }

  /**
   * Makes it a plain write that changes an attribute only if this number, from 1 to 2<sup>53</sup>
   * - 1, is at least that attribute's {@linkplain Entity#marks mark}. <b>A write with no {@code
   * asOf} always wins, and clears the mark.</b>
   */
  public Update asOf(long version) {
    return withMark("as_of", version);
  }

  /**
   * Like {@link #asOf(long)}, with the microseconds since 1970. A time that is over ten minutes
   * ahead of the gateway's clock is invalid.
   */
  public Update asOf(Instant time) {
    return withMark("as_of", Objects.requireNonNull(time, "time"));
  }

  /**
   * In a transaction, which always wins, leaves this mark on every attribute that the transaction
   * writes in the entity. Without one, any late write with an {@link #asOf} overwrites those.
   */
  public Update setAsOf(long version) {
    return withMark("set_as_of", version);
  }

  /** Like {@link #setAsOf(long)}, with a time as for {@link #asOf(Instant)}. */
  public Update setAsOf(Instant time) {
    return withMark("set_as_of", Objects.requireNonNull(time, "time"));
  }

  private Update withMark(String name, Object mark) {
    var all = new HashMap<>(marks);
    all.put(name, mark);
    return new Update(key, pointer, removesEntity, erasesEntity, edits, all);
  }

  private Map<String, Object> addMarksTo(Map<String, Object> write) {
    marks.forEach(
        (name, mark) -> {
          if (mark instanceof Instant time) {
            write.put(name + "_time", time.toString());
          } else {
            write.put(name, mark);
          }
        });
    return write;
  }

  private Update with(List<Edit> added) {
    added.forEach(edit -> Objects.requireNonNull(edit.attribute(), "attribute"));
    var all = new ArrayList<Edit>(edits.size() + added.size());
    all.addAll(edits);
    all.addAll(added);
    return new Update(key, pointer, removesEntity, erasesEntity, all, marks);
  }

  /** The body of a plain write. */
  Map<String, Object> toPlainWrite() {
    var values = new LinkedHashMap<String, Value>();
    boolean isPlain = pointer == null && !removesEntity;
    for (Edit edit : edits) {
      if (edit instanceof Edit.Assign assign) {
        values.put(assign.attribute(), assign.value());
      } else {
        isPlain = false;
      }
    }
    if (!isPlain) {
      throw new InvalidRequestException(
          "only writeIf and transact can add, copy, remove an entity or follow a key");
    }
    if (marks.containsKey("set_as_of")) {
      throw new InvalidRequestException("only a transaction has a setAsOf; use asOf");
    }
    return addMarksTo(Json.object("entity", key, "set", values));
  }

  /**
   * A transaction's writes. The cluster takes each attribute once in each, so there may be several.
   */
  List<Map<String, Object>> toWrites() {
    if (marks.containsKey("as_of")) {
      throw new InvalidRequestException("a transaction always wins, and has no asOf; use setAsOf");
    }
    return split();
  }

  private List<Map<String, Object>> split() {
    Object entity = pointer == null ? key : Json.object("from", pointer.toJson());
    var writes = new ArrayList<Map<String, Object>>();
    int next = 0;
    do {
      Map<String, Object> write = Json.object("entity", entity);
      if (removesEntity && writes.isEmpty()) {
        write.put(erasesEntity ? "erase" : "remove", true);
      }
      var operandsByKind = new HashMap<String, Map<String, Object>>();
      var named = new HashMap<String, Edit>();
      while (next < edits.size() && joins(named, edits.get(next))) {
        addOperand(operandsByKind, edits.get(next++));
      }
      write.putAll(operandsByKind);
      writes.add(addMarksTo(write));
    } while (next < edits.size());
    return writes;
  }

  /** Whether the edit fits in a write that has these. A set or a copy replaces one of its kind. */
  private static boolean joins(Map<String, Edit> named, Edit edit) {
    Edit earlier = named.put(edit.attribute(), edit);
    return earlier == null
        || (earlier.getClass() == edit.getClass() && !(edit instanceof Edit.Add));
  }

  private static void addOperand(Map<String, Map<String, Object>> operandsByKind, Edit edit) {
    Function<String, Map<String, Object>> operands =
        kind -> operandsByKind.computeIfAbsent(kind, unused -> Json.object());
    if (edit instanceof Edit.Assign assign) {
      operands.apply("set").put(edit.attribute(), assign.value());
    } else if (edit instanceof Edit.Add add) {
      operands.apply("add").put(edit.attribute(), add.amount());
    } else {
      operands.apply("copy").put(edit.attribute(), ((Edit.Copy) edit).source().toJson());
    }
  }

  @Override
  public String toString() {
    return split().toString();
  }
}
