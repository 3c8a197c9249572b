package meridian.client;

import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Chooses the snapshot that a read sees. */
public final class At {
  private final Map<String, Object> json;

  private At(Map<String, Object> json) {
    this.json = json;
  }

  /** Includes all that this client has written and seen, and waits for no other region. */
  public static At recent() {
    return new At(Map.of());
  }

  /** Also includes everything that was globally acked, anywhere, before the call. */
  public static At latest() {
    return new At(Map.of("latest", true));
  }

  /** A recent snapshot that includes this position. */
  public static At least(long position) {
    return new At(Map.of("at_least", position));
  }

  /** The snapshot at exactly this position. */
  public static At position(long position) {
    return new At(Map.of("at", position));
  }

  /** The snapshot at the last position that was merged into the log at or before this time. */
  public static At time(Instant time) {
    return new At(Map.of("at_time", time.toString()));
  }

  /** A copy of a request's body that asks for this snapshot. */
  Map<String, Object> addTo(Map<String, Object> body) {
    var all = new LinkedHashMap<>(body);
    all.putAll(json);
    return all;
  }

  /** The body of a read. With no attributes named, it is of whole entities. */
  Map<String, Object> read(Collection<String> keys, List<String> attributes) {
    return addTo(
        attributes.isEmpty()
            ? Map.of("entities", keys)
            : Map.of("entities", keys, "attributes", attributes));
  }
}
