package meridian.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Runs against the runbook's secured cluster, from testing/interop/test_secured.py. */
@EnabledIfEnvironmentVariable(named = "MERIDIAN_CA", matches = ".+")
class SecuredClusterTest {
  private static final String GATEWAY = System.getenv("MERIDIAN_GATEWAY");
  private static final String TOKEN = System.getenv("MERIDIAN_TOKEN");

  private static MeridianBuilder trusting(String gateway) {
    return Meridian.builder(gateway)
        .trust(Path.of(System.getenv("MERIDIAN_CA")))
        .timeout(Duration.ofSeconds(60));
  }

  @Test
  void aClientKeepsToItsToken() {
    try (Meridian db = trusting(GATEWAY).build()) {
      assertThrows(UnauthenticatedException.class, () -> db.get("shipment/3"));
      db.setToken(TOKEN);
      RequestId id = db.newId("scanner", 1);
      assertEquals("depot-17", id.holder());
      long position = db.prepareWrite(Update.of("shipment/3").set("status", "held"), id).send();
      assertEquals(
          position,
          db.watch(Filter.key("shipment/3"), Cursor.after(position - 1)).stream()
              .findFirst()
              .orElseThrow()
              .position());
      assertThrows(ForbiddenException.class, () -> db.get("payroll/1"));
      assertThrows(
          ForbiddenException.class,
          () -> db.watch(Filter.all(), Cursor.after(position)).iterator().next());
    }
  }

  @Test
  void aGatewayNeedsATrustedCertificateForItsName() throws Exception {
    assertRefusedFor("PKIX", Meridian.builder("https://" + GATEWAY));
    // The certificate names only the gateway's address. The test's hosts file gives it this name.
    assertRefusedFor("misnamed", trusting(GATEWAY.replaceFirst("^[^:]+", "misnamed")));
  }

  private static void assertRefusedFor(String reason, MeridianBuilder builder) throws Exception {
    try (Meridian db = builder.token(TOKEN).timeout(Duration.ofMillis(500)).build()) {
      FakeGateway.eventually(
          () -> {
            String why =
                assertThrows(RefusedException.class, () -> db.get("shipment/3")).getMessage();
            return why.matches(".*SSLHandshakeException.*" + reason + ".*");
          });
    }
  }
}
