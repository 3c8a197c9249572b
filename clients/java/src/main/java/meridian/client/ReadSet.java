package meridian.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * What one run of a transaction's function has fetched from its snapshot, and what it depends on.
 */
final class ReadSet {
  /** The cluster takes no more hits with one transaction. */
  private static final int MOST_HITS = 1_000;

  private record Selection(List<String> keys, List<String> attributes) {}

  private record Search(String attribute, Value value) {}

  private record ReadReply(Snapshot snapshot, List<Verdict.Found> pending, boolean rehearse) {}

  private record SearchReply(long position, List<String> hits, Optional<String> nextPage) {}

  private final Session session;
  private final Anchor anchor;
  private final Deadline deadline;

  /** All that has been fetched. */
  private final Views known;

  /** The part of what is known that the run depends on. */
  private final Views seen = new Views();

  /** The reads that fetched what is known. */
  private final List<Selection> fetches = new ArrayList<>();

  private final Map<Search, Set<String>> hitsBySearch = new LinkedHashMap<>();

  /** The pending values that it has been given. */
  private final Map<Field, Value> assumed = new LinkedHashMap<>();

  /** Whether the snapshot may be from before the transaction began. */
  final boolean mayBeStale;

  /** It is null until the first fetch chooses it. */
  private Long position;

  /** Which snapshot the first fetch asks for. */
  private At firstSnapshot = At.recent();

  /** What its next read says, while that may bring pending values. Otherwise it is empty. */
  private Map<String, Object> pipelining = Map.of();

  /** Whether the cluster has asked that this run be a rehearsal. */
  boolean isRehearsal;

  /** Why a fetch last failed, or null. */
  MeridianException failedFetch;

  /** Starts with no snapshot. */
  ReadSet(Session session, Anchor anchor, Deadline deadline, Map<String, Object> pipelining) {
    this(session, anchor, deadline, null, new Views());
    this.pipelining = pipelining;
  }

  private ReadSet(Session session, Anchor anchor, Deadline deadline, Long position, Views known) {
    this.session = session;
    this.anchor = anchor;
    this.deadline = deadline;
    this.position = position;
    this.known = known;
    this.mayBeStale = position == null;
  }

  /** The position of the snapshot, or 0 if nothing has been read. */
  long position() {
    return position == null ? 0 : position;
  }

  /** Whether a fetch failed because the snapshot was dropped before the run had read it all. */
  boolean hasLostSnapshot() {
    return position != null
        && failedFetch instanceof TooOldException tooOld
        && tooOld.kept().isPresent();
  }

  /** Reads an attribute, which gives null if it is absent. */
  Value get(Field field) {
    List<String> attributes = List.of(field.attribute());
    fetch(List.of(field.entity()), attributes);
    Map<String, Value> values = known.of(field.entity()).values;
    seen.of(field.entity()).learn(attributes, values);
    return values.get(field.attribute());
  }

  /** Depends on the whole of an entity that has been fetched, and gives its attributes' names. */
  Set<String> namesOf(String key) {
    Map<String, Value> values = known.of(key).values;
    seen.of(key).learn(List.of(), values);
    return values.keySet();
  }

  /** Fetches whatever is not yet known, in one call. The run does not yet depend on it. */
  void fetch(List<String> keys, List<String> attributes) {
    List<String> missing = keys.stream().filter(key -> !known.cover(key, attributes)).toList();
    if (position != null && missing.isEmpty()) {
      return;
    }
    ReadReply reply = read(missing, attributes);
    position = reply.snapshot().position();
    fetches.add(new Selection(missing, attributes));
    if (!pipelining.isEmpty() && (reply.rehearse() || !reply.pending().isEmpty())) {
      pipelining = Map.of();
      isRehearsal = reply.rehearse();
      // What the run has read already must not change under it.
      reply.pending().stream()
          .filter(it -> !known.cover(it.field()))
          .forEach(it -> assumed.put(it.field(), it.value()));
    }
    reply
        .snapshot()
        .entities()
        .forEach((key, entity) -> known.of(key).learn(attributes, entity.attributes()));
    assumed.forEach(
        (field, value) -> known.of(field.entity()).values.put(field.attribute(), value));
  }

  private ReadReply read(List<String> keys, List<String> attributes) {
    Map<String, Object> body = snapshot().read(keys, attributes);
    body.putAll(pipelining);
    MeridianException earlierFailure = failedFetch;
    try {
      return query(
          "read",
          body,
          answer ->
              new ReadReply(
                  Snapshot.fromJson(answer),
                  Verdict.Found.listFromJson(answer, "pending"),
                  answer.isTrue("rehearse")));
    } catch (InvalidRequestException e) {
      // An older gateway knows no rehearsals, and an announcement may be too large.
      if (pipelining.size() <= 1) {
        throw e;
      }
      pipelining = Map.of("pipelined", true);
      failedFetch = earlierFailure;
      return read(keys, attributes);
    }
  }

  boolean offersToRehearse() {
    return pipelining.containsKey("may_rehearse");
  }

  /** Whether the run depends on this attribute, and not on the whole of its entity. */
  boolean hasReadByName(Field field) {
    return seen.cover(field) && !seen.of(field.entity()).isWhole;
  }

  /** Gives all the keys of the snapshot whose attribute has this value, and depends on them. */
  Set<String> search(String attribute, Value value) {
    return hitsBySearch.computeIfAbsent(new Search(attribute, value), this::fetchHits);
  }

  private Set<String> fetchHits(Search search) {
    Map<String, Object> body =
        snapshot()
            .addTo(
                Map.of(
                    "where",
                    Map.of(search.attribute(), search.value()),
                    "for_transaction",
                    true,
                    "limit",
                    MOST_HITS + 1));
    var hits = new TreeSet<String>();
    while (true) {
      SearchReply reply =
          query(
              "search",
              body,
              answer ->
                  new SearchReply(
                      answer.integer("position"),
                      answer.list("entities", String.class),
                      answer.optionalText("next_page")));
      position = reply.position();
      hits.addAll(reply.hits());
      if (hits.size() > MOST_HITS) {
        failedFetch =
            new InvalidRequestException(
                "a transaction's search may have at most " + MOST_HITS + " hits");
        throw failedFetch;
      } else if (reply.nextPage().isEmpty()) {
        return hits;
      }
      body.put("page", reply.nextPage().get());
    }
  }

  private At snapshot() {
    return position == null ? firstSnapshot : At.position(position);
  }

  private <R> R query(String path, Map<String, Object> body, Function<JsonObject, R> decoder) {
    // A later read hands back the client's unmerged writes. If those were lost with their region,
    // an anchor that had them would keep the commit from ever being settled.
    Anchor sent = position == null ? anchor : new Anchor();
    sent.bookmark = anchor.bookmark;
    var call = new Call<>(path, body, decoder, sent);
    call.stage = anchor.bookmark.isEmpty() ? Level.Stage.FIRST : Level.Stage.LATER;
    try {
      return session.query(call, deadline);
    } catch (MeridianException e) {
      failedFetch = e;
      throw e;
    }
  }

  /**
   * Reads the same again at the latest position. If anything differs, gives the next run's start.
   */
  Optional<ReadSet> newerIfChanged() {
    var later = new ReadSet(session, anchor, deadline, Map.of());
    later.firstSnapshot = At.latest();
    fetches.forEach(it -> later.fetch(it.keys(), it.attributes()));
    boolean isUnchanged =
        hitsBySearch.entrySet().stream()
                .allMatch(it -> later.fetchHits(it.getKey()).equals(it.getValue()))
            && seen.areUnchangedIn(later.known);
    return isUnchanged
        ? Optional.empty()
        : Optional.of(new ReadSet(session, anchor, deadline, later.position, later.known));
  }

  /** Gives the next run's start, if a rejection says all that has changed. */
  Optional<ReadSet> correctedBy(Verdict rejection) {
    if (!rejection.listsEveryChange() || !assumed.isEmpty()) {
      return Optional.empty();
    }
    rejection.conflicts().forEach(seen::correct);
    return Optional.of(new ReadSet(session, anchor, deadline, rejection.position(), seen));
  }

  /**
   * One condition that tests all the pending values that the run has read, or none if it read none.
   */
  List<Condition> assumptions() {
    Condition[] tests =
        assumed.entrySet().stream()
            .filter(it -> seen.cover(it.getKey()))
            .map(it -> it.getKey().test("pending", it.getValue()))
            .toArray(Condition[]::new);
    return tests.length == 0 ? List.of() : List.of(Condition.all(tests));
  }

  /** The reads and searches of the commit. */
  Map<String, Object> toJson() {
    var reads = new ArrayList<Map<String, Object>>();
    seen.byKey.forEach(
        (key, view) -> {
          List<String> names =
              view.values.keySet().stream()
                  .filter(name -> !assumed.containsKey(new Field(key, name)))
                  .toList();
          if (view.isWhole) {
            reads.add(Map.of("entity", key, "position", position));
          } else if (!names.isEmpty()) {
            reads.add(Map.of("entity", key, "position", position, "attributes", names));
          }
        });
    var searches = new ArrayList<Map<String, Object>>();
    hitsBySearch.forEach(
        (search, hits) ->
            searches.add(
                Map.of(
                    "attribute",
                    search.attribute(),
                    "equals",
                    search.value(),
                    "position",
                    position,
                    "hits",
                    hits)));
    return searches.isEmpty()
        ? Map.of("reads", reads)
        : Map.of("reads", reads, "searches", searches);
  }
}
