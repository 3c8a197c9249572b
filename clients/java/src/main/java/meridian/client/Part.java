package meridian.client;

import java.util.Map;

/** What has an id of its own: a write, a transaction, or one of many writes. */
final class Part {
  final Map<String, Object> body;

  /** A key that it writes, or null if none is known. */
  final String key;

  long sequence;
  Stamp stamp;

  /** Holds it in the region that has answered others of its call. */
  boolean keepsStamp;

  boolean mayHaveRun;
  boolean isForgotten;

  /** How one of many writes ended. It is null until then, and in any other part. */
  WriteResult result;

  Part(Map<String, Object> body, String key) {
    this.body = body;
    this.key = key;
  }

  boolean takesNewStamp() {
    return !mayHaveRun && !keepsStamp;
  }
}
