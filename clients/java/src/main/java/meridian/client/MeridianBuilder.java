package meridian.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import meridian.client.http.Address;

/** The settings of a client. Start from {@link Meridian#builder}. */
public final class MeridianBuilder {
  private static final int RANDOM_NAME_BYTES = 12;

  private final List<List<String>> regions = new ArrayList<>();
  private SSLContext tls;
  private String token;
  private String label = "";
  private Duration timeout = Duration.ofSeconds(5);
  private int attempts = 16;

  MeridianBuilder() {}

  /** Adds another region's gateways, for when those that were given before are down or refuse. */
  public MeridianBuilder otherRegion(String... gateways) {
    if (gateways.length == 0) {
      throw new InvalidRequestException("each region needs a gateway");
    }
    regions.add(List.of(gateways));
    return this;
  }

  /**
   * Uses TLS, and trusts only the authorities in this PEM file, such as the cluster's {@code
   * ca.pem}.
   *
   * @throws UncheckedIOException if the file cannot be read
   */
  public MeridianBuilder trust(Path authorities) {
    try (InputStream pem = Files.newInputStream(authorities)) {
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        trusted.setCertificateEntry("authority-" + trusted.size(), authority);
      }
      if (trusted.size() == 0) {
        throw new InvalidRequestException(authorities + " has no certificate");
      }
      var managers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      managers.init(trusted);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers.getTrustManagers(), null);
      return tls(context);
    } catch (GeneralSecurityException e) {
      throw new InvalidRequestException(
          authorities + " is not a file of certificates: " + e.getMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Uses TLS with this context, so that {@code host:port} means https. Without one, an https URL
   * uses the JVM's default. A gateway's name is always checked against its certificate.
   */
  public MeridianBuilder tls(SSLContext context) {
    tls = Objects.requireNonNull(context);
    return this;
  }

  /** Sends a token from {@code meridian token} with each call. It is never sent without TLS. */
  public MeridianBuilder token(String token) {
    this.token = Objects.requireNonNull(token);
    return this;
  }

  /** Limits each call, with all of its resends. The default is five seconds. */
  public MeridianBuilder timeout(Duration timeout) {
    this.timeout = requirePositive(timeout);
    return this;
  }

  /** Limits how many times a transaction's function is run. The default is 16. */
  public MeridianBuilder attempts(int attempts) {
    if (attempts < 1) {
      throw new InvalidRequestException("a transaction needs at least one attempt");
    }
    this.attempts = attempts;
    return this;
  }

  /** Starts the client's name, which subscribers see in ids, with this. */
  public MeridianBuilder label(String label) {
    this.label = Json.requireUnicode(label);
    return this;
  }

  /**
   * Makes the client, which connects when it is first used.
   *
   * @throws InvalidRequestException if an address or the token is malformed
   */
  public Meridian build() {
    List<List<Address>> addresses =
        regions.stream().map(region -> region.stream().map(this::address).toList()).toList();
    SSLContext context =
        tls == null && addresses.stream().flatMap(List::stream).anyMatch(Address::isSecure)
            ? defaultTls()
            : tls;
    // The random part keeps a restarted program from reusing an id.
    byte[] random = new byte[RANDOM_NAME_BYTES];
    new SecureRandom().nextBytes(random);
    String name = (label.isEmpty() ? "" : label + "-") + HexFormat.of().formatHex(random);
    return new Meridian(new Session(name, addresses, context, token), timeout, attempts, false);
  }

  private Address address(String text) {
    try {
      Address address = Address.parse(text, tls != null);
      if (tls != null && !address.isSecure()) {
        throw new InvalidRequestException("with TLS, every gateway must be https");
      }
      return address;
    } catch (IllegalArgumentException e) {
      throw new InvalidRequestException(e.getMessage());
    }
  }

  private static SSLContext defaultTls() {
    try {
      return SSLContext.getDefault();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JVM's default TLS settings cannot be loaded", e);
    }
  }

  static Duration requirePositive(Duration timeout) {
    if (timeout.isNegative() || timeout.isZero()) {
      throw new InvalidRequestException("a timeout must be positive");
    }
    return timeout;
  }
}
