package meridian.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import meridian.client.http.Address;
import org.junit.jupiter.api.Test;

class FailoverTest {
  private static final Update UPDATE = Update.of("pallet/1").set("boxes", 1);

  /**
   * A write that was sent on the dead connection would be in doubt, and held to the dead region.
   */
  @Test
  void aWriteIsNotSentOnAConnectionThatDiedWhileIdle() throws Exception {
    try (var gateway = new FakeGateway((path, body) -> FakeGateway.WRITTEN);
        Meridian db = gateway.client()) {
      db.write(UPDATE);
      gateway.kill();
      assertThrows(
          RefusedException.class, () -> db.withTimeout(Duration.ofMillis(300)).write(UPDATE));
    }
  }

  @Test
  void aClientMovesToAGatewayThatItWasNotGiven() throws Exception {
    try (var first = new FakeGateway((path, body) -> FakeGateway.WRITTEN);
        var second = new FakeGateway((path, body) -> FakeGateway.WRITTEN);
        Meridian db = first.client()) {
      first.gatewayList =
          "{\"regions\":[{\"name\":\"east\",\"gateways\":[{\"url\":\"%s\"}],\"leaving\":[\"%s\"]}]}"
              .formatted(second.url(), first.url());

      FakeGateway.eventually(() -> db.write(UPDATE) == 7 && second.count("/v1/write") > 0);
    }
  }

  @Test
  void addressesAreCheckedAndNoTokenGoesWithoutTls() {
    assertEquals("https://[::1]:443/db", Address.parse("[::1]/db/", true).toString());
    assertEquals("http://gateway_1:7400", Address.parse("gateway_1:7400", false).toString());
    for (String address : List.of("", "ftp://a", "a b:1", "a:70000")) {
      assertThrows(InvalidRequestException.class, () -> Meridian.connect(address), address);
    }
    assertThrows(
        InvalidRequestException.class,
        () -> Meridian.builder("127.0.0.1:1").token("secret").build());
    assertThrows(
        InvalidRequestException.class,
        () -> Meridian.builder("https://127.0.0.1:1").token("a\r\nb").build());
  }
}
