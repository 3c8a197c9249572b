package meridian.client.http;

import java.net.URISyntaxException;
import java.util.Objects;
import org.apache.hc.core5.net.URIBuilder;

/** Where a gateway, or a proxy in front of one, listens. The path has no trailing slash. */
public record Address(boolean isSecure, String host, int port, String path) {
  /**
   * Reads a URL or {@code host:port}.
   *
   * @throws IllegalArgumentException if it is neither
   */
  public static Address parse(String text, boolean isSecureByDefault) {
    String url = text.contains("://") ? text : (isSecureByDefault ? "https://" : "http://") + text;
    String complaint = "\"" + text + "\" is not a gateway's address";
    URIBuilder parsed;
    try {
      parsed = new URIBuilder(url);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(complaint, e);
    }
    boolean isSecure = "https".equals(parsed.getScheme());
    if (parsed.getHost() == null
        || parsed.getHost().isEmpty()
        || parsed.getPort() > 0xffff
        || !(isSecure || "http".equals(parsed.getScheme()))) {
      throw new IllegalArgumentException(complaint);
    }
    int port = parsed.getPort() >= 0 ? parsed.getPort() : isSecure ? 443 : 80;
    String path = Objects.requireNonNullElse(java.net.URI.create(url).getRawPath(), "");
    return new Address(isSecure, parsed.getHost(), port, path.replaceAll("/+$", ""));
  }

  String authority() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  @Override
  public String toString() {
    return (isSecure ? "https://" : "http://") + authority() + path;
  }
}
