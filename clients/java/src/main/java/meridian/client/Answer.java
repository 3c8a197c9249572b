package meridian.client;

import java.io.IOException;
import java.util.Map;
import meridian.client.http.Exchange;

/**
 * A whole response. Either its body is a gateway's reply and has a bookmark, or it has a failure.
 *
 * @param region the place of the answering region in the cluster's list, or {@link #NO_REGION}
 * @param isDirect whether no HTTP proxy handled the request
 * @param level null unless the gateway is busy
 */
record Answer(
    int status, int region, boolean isDirect, Level level, JsonObject body, Failure failure) {
  static final int NO_REGION = -1;

  /** Every answer names its region in this, and a gateway refuses a request that names another. */
  static final String REGION_HEADER = "meridian-region";

  private static final String DIRECT_HEADER = "meridian-direct";

  /** Proxies remove these from a request. If both arrive, the answer says so. */
  static final Map<String, String> HOP_HEADERS =
      Map.of("Connection", "keep-alive", "Keep-Alive", DIRECT_HEADER);

  static Answer read(int status, Exchange exchange) throws IOException {
    byte[] text = exchange.readBody();
    int region = region(exchange.header(REGION_HEADER));
    boolean isDirect = exchange.header(DIRECT_HEADER) != null;
    Level level = Level.parse(exchange.header(Level.HEADER));
    try {
      JsonObject body = Json.parse(text);
      if (body.has("error")) {
        Failure failure = Failure.fromJson(body.object("error"));
        if (failure.code().comesWith(status)) {
          return new Answer(status, region, isDirect, level, body, failure);
        }
      } else if ((status == 200 || status == 409) && !body.text("bookmark").isEmpty()) {
        return new Answer(status, region, isDirect, level, body, null);
      }
    } catch (JsonObject.Malformed e) {
      // It is a proxy's own answer, or was cut short, and is reported below.
    }
    String why = "an answer with status " + status + " was not a gateway's";
    return new Answer(status, region, isDirect, level, null, Failure.of(Failure.Code.UNKNOWN, why));
  }

  private static int region(String header) {
    try {
      return header == null ? NO_REGION : Integer.parseInt(header);
    } catch (NumberFormatException e) {
      return NO_REGION;
    }
  }

  /**
   * Whether the send may have run, though this answer has that failure. A proxy may repeat a send
   * that ran, and pass on only the refusal of the repeat.
   */
  boolean leavesDoubt(Failure why) {
    return switch (why.code()) {
      case REFUSED, TOO_OLD, UNAUTHENTICATED -> !isDirect;
      case UNKNOWN -> true;
      case INVALID, FORBIDDEN -> false;
    };
  }
}
