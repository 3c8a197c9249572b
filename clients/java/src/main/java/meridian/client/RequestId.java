package meridian.client;

import java.nio.charset.StandardCharsets;
import java.util.Map;

/**
 * An id that the caller keeps, so that a request can be sent again safely by another process, as
 * after a crash. Get one from {@link Meridian#newId}, and save its {@link #toString} before the
 * first send. It is immutable, and every Meridian library can read its saved form.
 *
 * <p>Many writes in one call take this sequence and those that follow it.
 */
public final class RequestId {
  private final String client;
  private final long sequence;
  private final long settledBelow;
  private final Stamp stamp;
  private final String holder;

  RequestId(String client, long sequence, long settledBelow, Stamp stamp, String holder) {
    if (client.isEmpty() || settledBelow < 0 || sequence < settledBelow) {
      throw new InvalidRequestException("an id needs a name, and 0 <= settledBelow <= sequence");
    }
    this.client = Json.requireUnicode(client);
    this.sequence = sequence;
    this.settledBelow = settledBelow;
    this.stamp = stamp;
    this.holder = holder;
  }

  /**
   * Reads what {@link #toString} gave.
   *
   * @throws InvalidRequestException if the text is anything else
   */
  public static RequestId parse(String saved) {
    try {
      JsonObject json = Json.parse(saved);
      var stamp =
          new Stamp(
              json.text("stamp"),
              Math.toIntExact(json.optionalInteger("region").orElse(Answer.NO_REGION)));
      return new RequestId(
          json.text("client"),
          json.integer("sequence"),
          json.optionalInteger("settled_below").orElse(0),
          stamp,
          json.optionalText("holder").orElse(""));
    } catch (JsonObject.Malformed | ArithmeticException e) {
      throw new InvalidRequestException("this is not a saved request id: " + e.getMessage());
    }
  }

  /** The name that the caller chose, which subscribers see. */
  public String client() {
    return client;
  }

  /** The number that tells this request from the others of that name. */
  public long sequence() {
    return sequence;
  }

  /** No request of this name with a lower sequence will be sent again. It is 0 at first. */
  public long settledBelow() {
    return settledBelow;
  }

  /** An id for another request of the same upload, made without a call. */
  public RequestId withSequence(long other) {
    return new RequestId(client, other, settledBelow, stamp, holder);
  }

  /**
   * The same id, which also lets the cluster forget the outcomes of sequences below this one.
   *
   * @throws InvalidRequestException if that would include the id's own sequence
   */
  public RequestId withSettledBelow(long lowestOpen) {
    return new RequestId(client, sequence, lowestOpen, stamp, holder);
  }

  Stamp stamp() {
    return stamp;
  }

  String holder() {
    return holder;
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof RequestId && toString().equals(other.toString());
  }

  @Override
  public int hashCode() {
    return toString().hashCode();
  }

  /** The form to save, which {@link #parse} reads. */
  @Override
  public String toString() {
    Map<String, Object> json =
        Json.object(
            "client",
            client,
            "sequence",
            sequence,
            "settled_below",
            settledBelow,
            "stamp",
            stamp.text(),
            "region",
            stamp.region() == Answer.NO_REGION ? null : stamp.region(),
            "holder",
            holder.isEmpty() ? null : holder);
    return new String(Json.write(json), StandardCharsets.UTF_8);
  }
}
