package meridian.client;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.Function;

/**
 * A client of one cluster, which any number of threads may share.
 *
 * <pre>{@code
 * try (Meridian db = Meridian.connect("localhost:7400")) {
 *   db.write(Update.of("pallet/1").set("boxes", 12));
 *   long boxes = db.get("pallet/1").get("boxes").orElseThrow().asLong();
 * }
 * }</pre>
 *
 * <p>A client reads its own writes, and never goes back in time. A call blocks its thread, and is
 * resent, to other gateways and regions if need be, until it is answered, its timeout passes or its
 * thread is interrupted. It takes effect at most once, and {@link MeridianException} says what each
 * failure means. Up to 256 calls are sent at once, and more wait.
 */
public final class Meridian implements AutoCloseable {
  private final Session session;
  private final Duration timeout;
  private final int attempts;
  private final boolean isUnchecked;

  Meridian(Session session, Duration timeout, int attempts, boolean isUnchecked) {
    this.session = session;
    this.timeout = timeout;
    this.attempts = attempts;
    this.isUnchecked = isUnchecked;
  }

  /** Makes a client with the default settings. It connects when it is first used. */
  public static Meridian connect(String... gateways) {
    return builder(gateways).build();
  }

  /**
   * Starts a client's settings with the gateways of its own region, as URLs or {@code host:port}.
   */
  public static MeridianBuilder builder(String... gateways) {
    return new MeridianBuilder().otherRegion(gateways);
  }

  /** The same client with another timeout. The two share everything else, and close together. */
  public Meridian withTimeout(Duration timeout) {
    return new Meridian(session, MeridianBuilder.requirePositive(timeout), attempts, isUnchecked);
  }

  /**
   * The same client, which may search and scan inside a transaction's function. What it finds there
   * may change before the commit.
   */
  public Meridian unchecked() {
    return new Meridian(session, timeout, attempts, true);
  }

  /**
   * Sets attributes of one entity, and returns the write's position. It replaces whatever they
   * held, unless it has an {@link Update#asOf}.
   */
  public long write(Update update) {
    return prepareWrite(update).sendOnce(deadline());
  }

  /** Like {@link #write}, but waits only for a {@linkplain Ack#REGIONAL regional} ack. */
  public void writeRegional(Update update) {
    prepareWriteRegional(update).sendOnce(deadline());
  }

  /**
   * Makes up to 1,000 plain writes in one call. <b>They succeed or fail one by one,</b> in order
   * for each entity, so look at every result. If any is unknown at the timeout, so is the whole
   * call.
   */
  public List<WriteResult> writeMany(List<Update> updates, Ack ack) {
    return prepareWriteMany(updates, ack).sendOnce(deadline());
  }

  /** Like {@link #writeIf(List, List)}, with one condition. */
  public long writeIf(Condition condition, Update... updates) {
    return writeIf(List.of(condition), List.of(updates));
  }

  /**
   * Applies all of the updates atomically if all of the conditions, of which there may be none,
   * hold at the commit, and returns its position. It cannot conflict, however busy the entities
   * are, so prefer it to {@link #transact} where it will do.
   *
   * @throws DeclinedException if a condition is false
   */
  public long writeIf(List<Condition> conditions, List<Update> updates) {
    return prepareWriteIf(conditions, updates).sendOnce(deadline());
  }

  /**
   * Removes an entity, hides its history, and returns the erasure's position. It cannot be undone.
   * A purge later removes its values from the cluster's files. A token needs the right to erase the
   * key.
   */
  public long erase(String key) {
    return writeIf(List.of(), List.of(Update.erase(key)));
  }

  /**
   * Runs a function, and atomically commits what it wrote if nothing that it read has changed
   * since.
   *
   * <p>After a conflict the function is run again on fresh values, so it should have no other
   * effects. If it throws, nothing is written, and this throws the same. A run that only reads, or
   * that throws, is checked too: it is run again if it missed a write that was acked before this
   * call. The timeout covers all the runs.
   *
   * @throws ContendedException if it runs out of attempts or of time
   * @throws InvalidRequestException if the function returns a future, a stream or the like, whose
   *     work may not have been done
   */
  public <T, E extends Exception> Transacted<T> transact(
      TransactionFunction<T, E> function, TransactOption... options) throws E {
    return new Transactor<>(session, function, List.of(options), timeout).run(attempts);
  }

  /**
   * Makes an id that can be saved, for a request that another process may have to send again. This
   * asks a gateway for a stamp, and sends nothing else. Use each name and sequence for one request.
   *
   * <p>Pass the id to a {@code prepare} method. An earlier process may have sent that request, so
   * its outcome is unknown until it is answered.
   */
  public RequestId newId(String name, long sequence) {
    Json.requireUnicode(name);
    var call = new Call<>("stamp", Map.of(), answer -> answer.text("stamp"), new Anchor());
    String stamp = session.query(call, deadline());
    return new RequestId(name, sequence, 0, new Stamp(stamp, call.answeringRegion), call.holder);
  }

  /** Gives a {@link #write} its id, and sends nothing. */
  public Request<Long> prepareWrite(Update update) {
    return requests(null).write(update);
  }

  /** Gives a {@link #write} an id from {@link #newId}, and sends nothing. */
  public Request<Long> prepareWrite(Update update, RequestId id) {
    return requests(Objects.requireNonNull(id)).write(update);
  }

  /** Gives a {@link #writeRegional} its id, and sends nothing. Sending it returns null. */
  public Request<Void> prepareWriteRegional(Update update) {
    return requests(null).writeRegional(update);
  }

  /** Gives a {@link #writeRegional} an id from {@link #newId}, and sends nothing. */
  public Request<Void> prepareWriteRegional(Update update, RequestId id) {
    return requests(Objects.requireNonNull(id)).writeRegional(update);
  }

  /** Gives a {@link #writeMany} its ids, and sends nothing. */
  public Request<List<WriteResult>> prepareWriteMany(List<Update> updates, Ack ack) {
    return requests(null).writeMany(updates, ack);
  }

  /** Gives a {@link #writeMany} ids from this one's sequence upwards, and sends nothing. */
  public Request<List<WriteResult>> prepareWriteMany(
      List<Update> updates, Ack ack, RequestId first) {
    return requests(Objects.requireNonNull(first)).writeMany(updates, ack);
  }

  /** Gives a {@link #writeIf(List, List)} its id, and sends nothing. */
  public Request<Long> prepareWriteIf(List<Condition> conditions, List<Update> updates) {
    return requests(null).writeIf(conditions, updates);
  }

  /** Gives a {@link #writeIf(List, List)} an id from {@link #newId}, and sends nothing. */
  public Request<Long> prepareWriteIf(
      List<Condition> conditions, List<Update> updates, RequestId id) {
    return requests(Objects.requireNonNull(id)).writeIf(conditions, updates);
  }

  /** Reads one whole entity from a {@linkplain At#recent recent} snapshot. */
  public Entity get(String key) {
    return read(At.recent(), List.of(key)).get(key);
  }

  /** Reads up to 1,000 entities from one snapshot. With no attributes named, it gives them all. */
  public Snapshot read(At at, Collection<String> keys, String... attributes) {
    return session.query(
        "read",
        at.read(List.copyOf(keys), List.of(attributes)),
        Snapshot::fromJson,
        new Anchor(),
        deadline());
  }

  /** Lists the entities that match, each with the attributes that the query selects. */
  public Listing<Entity> search(Query query) {
    return listing(
        "search",
        query.toJson(),
        Entity::joinedWith,
        answer ->
            answer.list("entities", String.class).stream()
                .map(key -> Entity.fromJson(key, answer.object("values").object(key)))
                .toList());
  }

  /** Gives the exact number of entities that match, and fetches none of them. */
  public long count(At at, Query query) {
    requireProtected();
    Map<String, Object> body = at.addTo(query.withTotal().toJson());
    body.put("limit", 0);
    return session.query(
        "search", body, answer -> answer.integer("count"), new Anchor(), deadline());
  }

  /** Lists the whole entities whose keys start with a prefix, in order. It needs no index. */
  public Listing<Entity> scan(String prefix) {
    return scan(Map.of("prefix", prefix));
  }

  /**
   * Like {@link #scan}, but also gives the {@linkplain Entity#marks marks} of removed attributes,
   * and entities that have only those.
   */
  public Listing<Entity> scanWithMarks(String prefix) {
    return scan(Map.of("prefix", prefix, "marks", true));
  }

  private Listing<Entity> scan(Map<String, Object> question) {
    return listing(
        "scan",
        question,
        Entity::joinedWith,
        answer -> Entity.allFromJson(answer.object("entities")));
  }

  /** Lists an entity's writes, oldest first. */
  public Listing<Change> history(String key) {
    return listing(
        "history",
        Map.of("entity", key),
        null,
        answer -> answer.objects("changes").stream().map(json -> change(key, json)).toList());
  }

  private static Change change(String key, JsonObject json) {
    long position = json.integer("position");
    return json.isTrue("forgotten")
        ? new Change.Forgotten(position)
        : new Change.Written(
            position,
            json.optionalTime("time"),
            json.optionalText("origin"),
            Write.fromJson(key, json));
  }

  private <T> Listing<T> listing(
      String path,
      Map<String, Object> question,
      BinaryOperator<T> joinParts,
      Function<JsonObject, List<T>> items) {
    Function<JsonObject, Page<T>> decoder =
        answer ->
            new Page<>(
                answer.integer("position"),
                items.apply(answer),
                answer.optionalText("next_page"),
                answer.isTrue("partial"),
                answer.optionalInteger("count"),
                answer.isTrue("redacted"));
    Listing.Fetcher<T> fetcher =
        (body, anchor) -> {
          if (!path.equals("history")) {
            requireProtected();
          }
          return session.query(path, body, decoder, anchor, deadline());
        };
    return new Listing<>(fetcher, joinParts, question, At.recent());
  }

  private void requireProtected() {
    if (Transactor.isInFunction() && !isUnchecked) {
      throw new InvalidRequestException(
          "a transaction does not protect the client's searches and scans, so what they "
              + "find may have changed by the commit; use Transaction.search, or Meridian.unchecked()");
    }
  }

  /** Opens a watch, which must be closed. If it starts from now, that is before this returns. */
  public Watch watch(Filter filter, Cursor start) {
    return new Watch(session, filter, start, timeout);
  }

  /**
   * The client's name in its requests' ids. No other client has it.
   *
   * <p>While a {@link Request} has been kept unanswered for over 5 seconds, later ones may go under
   * a spare name, so that the cluster can forget them and remember that one. A spare name differs
   * only in its last two characters, which are {@code .1} to {@code .f}.
   */
  public String name() {
    return session.name;
  }

  /** Covers everything that this client has written and seen. It is empty at first. */
  public String bookmark() {
    return session.bookmarks.with("");
  }

  /** Makes later answers include everything that another client's bookmark covers. */
  public void joinBookmark(String bookmark) {
    session.bookmarks.absorb(Json.requireUnicode(bookmark), "");
  }

  /** Drops the bookmark. Use it if the cluster refuses that as invalid. */
  public void forgetBookmark() {
    session.bookmarks.forget();
  }

  /** Replaces the token for later calls. The client keeps its ids and its bookmark. */
  public void setToken(String token) {
    session.setToken(token);
  }

  /**
   * Closes every connection and stops the client's threads. Watches end. Calls that are under way
   * throw {@link UnknownOutcomeException} if they may have had an effect, and otherwise, like later
   * calls, {@link IllegalStateException}.
   */
  @Override
  public void close() {
    session.close();
  }

  private Deadline deadline() {
    return Deadline.after(timeout);
  }

  private Requests requests(RequestId id) {
    return new Requests(session, id, timeout);
  }
}
