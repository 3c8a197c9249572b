package meridian.client;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The answer to a transaction.
 *
 * @param condition the index of the condition that failed, or -1
 * @param listsEveryChange whether the conflicts turn what was read into the snapshot at this
 *     position
 */
record Verdict(
    Outcome outcome,
    long position,
    String reason,
    int condition,
    List<Found> found,
    List<Found> conflicts,
    boolean listsEveryChange) {
  enum Outcome {
    COMMITTED,
    REJECTED,
    DECLINED,
    EXPIRED
  }

  /**
   * A value that the cluster saw, which is null if it was absent. A conflict with a null attribute
   * is the removal of its entity, and comes before that entity's other conflicts.
   */
  record Found(String entity, String attribute, Value value) {
    static List<Found> listFromJson(JsonObject answer, String name) {
      return answer.objects(name).stream()
          .map(
              it ->
                  new Found(
                      it.text("entity"),
                      it.optionalText("attribute").orElse(null),
                      it.value("value")))
          .toList();
    }

    Field field() {
      return new Field(entity, attribute);
    }
  }

  static Verdict fromJson(JsonObject answer) {
    // An outcome that is not known here must not be taken for one that had no effect.
    String name = answer.text("outcome");
    Outcome outcome =
        Arrays.stream(Outcome.values())
            .filter(it -> it.name().equalsIgnoreCase(name))
            .findAny()
            .orElseThrow(() -> new JsonObject.Malformed("\"" + name + "\" is not an outcome"));
    boolean hasValues = !answer.isTrue("values_omitted");
    return new Verdict(
        outcome,
        outcome == Outcome.EXPIRED
            ? answer.optionalInteger("position").orElse(0)
            : answer.integer("position"),
        answer.optionalText("reason").orElse(""),
        (int) answer.optionalInteger("condition").orElse(-1),
        hasValues ? Found.listFromJson(answer, "found") : List.of(),
        Found.listFromJson(answer, "conflicts"),
        outcome == Outcome.REJECTED
            && hasValues
            && !answer.isTrue("read_again")
            && !answer.isTrue("truncated"));
  }

  /** Makes the call for a transaction, with no id yet. The body has what the transaction read. */
  static Call<Verdict> callFor(
      Map<String, Object> reads, List<Condition> conditions, List<Update> updates, Anchor anchor) {
    var call = new Call<>("transact", Map.of(), Verdict::fromJson, anchor);
    if (reads.values().stream().noneMatch(it -> it instanceof List<?> list && !list.isEmpty())) {
      call.stage = Level.Stage.FIRST;
    }
    var writes = new ArrayList<Map<String, Object>>();
    String key = null;
    for (Update update : updates) {
      writes.addAll(update.toWrites());
      if (update.pointer != null) {
        call.pointers.add(update.pointer);
      } else if (key == null && (update.removesEntity || !update.edits.isEmpty())) {
        key = update.key;
      }
    }
    Map<String, Object> body =
        Json.object("conditions", Condition.toJson(conditions), "writes", writes);
    body.putAll(reads);
    call.parts.add(new Part(body, key));
    return call;
  }

  /**
   * Gives the position of the commit, or throws why there was none. The first {@code hidden}
   * conditions are the client's own tests of pending values, which the caller knows nothing of.
   */
  long positionOfCommit(int hidden) {
    if (outcome == Outcome.COMMITTED) {
      return position;
    }
    if (outcome != Outcome.DECLINED || (condition >= 0 && condition < hidden)) {
      throw new ContendedException("the transaction was overtaken, or reached the log too late");
    }
    var values = new HashMap<Field, Optional<Value>>();
    found.forEach(it -> values.put(it.field(), Optional.ofNullable(it.value())));
    throw new DeclinedException(position, reason, condition < 0 ? -1 : condition - hidden, values);
  }
}
