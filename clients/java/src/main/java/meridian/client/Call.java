package meridian.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * What is sent to one path, with all that its sends so far have shown. One thread uses it at a
 * time.
 */
final class Call<R> {
  /** A gateway waits no longer than this, however long the caller would. */
  private static final long LONGEST_TIMEOUT_MILLIS = 120_000;

  final String path;
  final Anchor anchor;
  private final Map<String, Object> body;
  private final Function<JsonObject, R> decoder;

  Level.Stage stage = Level.Stage.NONE;

  /** A query has none. */
  final List<Part> parts = new ArrayList<>();

  /** The attributes that give a transaction's writes their keys. */
  final List<Field> pointers = new ArrayList<>();

  // These are in its ids, which belong to the holder who sent them last.
  String clientName;
  long settledBelow;
  String holder = "";

  /** The only region that will take it, once there is one. */
  int region = Answer.NO_REGION;

  /** Where to look for it in the stream, once its id has been forgotten. */
  OptionalLong lookAfter = OptionalLong.empty();

  /** Null unless every send that may have run had this one token. */
  private Credentials onlyCredentials;

  /** How often the client had forgotten its bookmark when it was last sent. */
  private long forgettings;

  /** Whether an HTTP proxy may have run it before the send that was last answered. */
  boolean wasRelayed;

  boolean isAnswered;

  /** With many writes, their parts have the results instead. */
  R reply;

  int answeringRegion = Answer.NO_REGION;

  Call(String path, Map<String, Object> body, Function<JsonObject, R> decoder, Anchor anchor) {
    this.path = path;
    this.body = body;
    this.decoder = decoder;
    this.anchor = anchor;
  }

  boolean isQuery() {
    return parts.isEmpty();
  }

  boolean isManyWrites() {
    return path.equals("writes");
  }

  boolean isPlainWrite() {
    return isManyWrites() || path.equals("write");
  }

  boolean isRegional() {
    return "regional".equals(body.get("ack"));
  }

  void number(String name, long first, long settled) {
    clientName = name;
    settledBelow = settled;
    for (int at = 0; at < parts.size(); at++) {
      parts.get(at).sequence = first + at;
    }
  }

  /** An earlier process may have sent a request with this id, so it starts in doubt. */
  void adopt(RequestId id) {
    if (id.sequence() > Long.MAX_VALUE - parts.size()) {
      throw new InvalidRequestException("the id's sequence is too large");
    }
    number(id.client(), id.sequence(), id.settledBelow());
    holder = id.holder();
    region = isPlainWrite() ? id.stamp().region() : Answer.NO_REGION;
    for (Part part : parts) {
      part.stamp = id.stamp();
      part.mayHaveRun = true;
    }
  }

  /** The parts that have no result yet. */
  List<Part> open() {
    var open = new ArrayList<>(parts);
    open.removeIf(part -> part.result != null);
    return open;
  }

  boolean isInDoubt() {
    return !isAnswered && open().stream().anyMatch(part -> part.mayHaveRun);
  }

  boolean mayYetRun() {
    return !isAnswered && open().stream().anyMatch(part -> part.mayHaveRun && !part.isForgotten);
  }

  /** Comes before each send. */
  void noteSending(Credentials with) {
    boolean isUntouched = !isInDoubt() && open().size() == parts.size();
    boolean isOnly = isUntouched || with.equals(onlyCredentials);
    onlyCredentials = isOnly && !with.equals(Credentials.NONE) ? with : null;
    holder = with.holder();
  }

  /** Whether a gateway's error shows that no send has run. */
  boolean isRuledOutBy(Failure why) {
    if (why.code() == Failure.Code.FORBIDDEN && onlyCredentials != null) {
      // Every release holds a plain write to the same prefixes.
      return isPlainWrite() || why.inEverySend();
    }
    return why.code() == Failure.Code.INVALID && (why.inEverySend() || why.asAWhole());
  }

  /** For a request that has proved to be at fault itself, so that no send of it can have run. */
  void endDoubt() {
    open().forEach(part -> part.mayHaveRun = false);
  }

  void noteForgotten(Part part, Failure why) {
    part.isForgotten = true;
    part.keepsStamp = false;
    lookAfter =
        OptionalLong.of(Math.min(lookAfter.orElse(Long.MAX_VALUE), why.lookAfter().orElseThrow()));
  }

  /**
   * Puts in doubt each write that has had a regional ack, which can be lost with its region. That
   * waits until the whole call has been answered, or one that is admitted only in part would never
   * end; or until the client has forgotten its bookmark, as it must when acks have been lost.
   */
  void reopenRegional(long forgettingsNow) {
    if (!isRegional()) {
      return;
    }
    boolean wasAnswered = isAnswered;
    if (!wasAnswered && forgettings == forgettingsNow) {
      return;
    }
    forgettings = forgettingsNow;
    for (Part part : parts) {
      if (part.result instanceof WriteResult.Written || (part.result == null && wasAnswered)) {
        part.result = null;
        part.mayHaveRun = true;
        isAnswered = false;
      }
    }
  }

  /**
   * Gives a failure to those of many writes that never ran, if others have their results. The call
   * as a whole has then had an effect, so it must not fail.
   */
  void failRest(RuntimeException why) {
    List<Part> rest = open();
    if (rest.size() < parts.size() && !isInDoubt()) {
      MeridianException reason =
          why instanceof MeridianException known ? known : new RefusedException(why.toString());
      rest.forEach(part -> part.result = new WriteResult.Failed(reason));
      isAnswered = true;
    }
  }

  void take(Answer answer) {
    reply = decoder.apply(answer.body());
    answeringRegion = answer.region();
    isAnswered = true;
  }

  /** The body of the next send. */
  byte[] toJson(String bookmark, Deadline deadline) {
    long timeout =
        Math.min(TimeUnit.NANOSECONDS.toMillis(deadline.nanosLeft()), LONGEST_TIMEOUT_MILLIS);
    Map<String, Object> json =
        Json.object("bookmark", bookmark, "timeout_ms", Math.max(1, timeout));
    json.putAll(body);
    if (isManyWrites()) {
      json.put("writes", open().stream().map(this::withId).toList());
    } else if (!isQuery()) {
      json.putAll(withId(parts.get(0)));
    }
    return Json.write(json);
  }

  private Map<String, Object> withId(Part part) {
    var json = new LinkedHashMap<>(part.body);
    json.put(
        "id",
        Json.object(
            "client",
            clientName,
            "sequence",
            part.sequence,
            "settled_below",
            settledBelow,
            "stamp",
            part.stamp.text()));
    return json;
  }
}
