package meridian.client;

import java.util.Base64;
import java.util.HashMap;
import java.util.Map;

/**
 * A token, and the holder to whom the ids that are sent with it belong. Both are empty in a cluster
 * that is not secured.
 */
record Credentials(String token, String holder) {
  static final Credentials NONE = new Credentials("", "");

  static Credentials of(String given) {
    String token = given.strip();
    if (token.isEmpty() || token.chars().anyMatch(it -> it < '!' || it > '~')) {
      throw new InvalidRequestException("the token is malformed");
    }
    return new Credentials(token, claimedHolder(token));
  }

  /** Only a gateway can judge a token, so one that cannot be read here is sent all the same. */
  private static String claimedHolder(String token) {
    String[] parts = token.split("\\.");
    try {
      return parts.length < 2
          ? ""
          : Json.parse(Base64.getUrlDecoder().decode(parts[1])).text("sub");
    } catch (IllegalArgumentException | JsonObject.Malformed e) {
      return "";
    }
  }

  Map<String, String> headers() {
    var headers = new HashMap<String, String>();
    if (!token.isEmpty()) {
      headers.put("Authorization", "Bearer " + token);
    }
    return headers;
  }

  @Override
  public String toString() {
    return "the token of " + holder;
  }
}
