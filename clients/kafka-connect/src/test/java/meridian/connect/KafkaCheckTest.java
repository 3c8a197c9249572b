package meridian.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalInt;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.junit.jupiter.api.Test;

class KafkaCheckTest {
  private final Map<String, String> properties =
      new HashMap<>(
          Map.of(Settings.GATEWAYS, "unused", Settings.TOPIC, "crates", Settings.PARTITIONS, "3"));

  private String refusalWithoutRights(OptionalInt faultyBroker) throws InterruptedException {
    InvocationHandler refuse =
        (proxy, method, arguments) -> {
          throw new TopicAuthorizationException("Topic authorization failed.");
        };
    Class<?>[] types = {Admin.class};
    var admin = (Admin) Proxy.newProxyInstance(Admin.class.getClassLoader(), types, refuse);
    var settings = new Settings(properties);
    return new KafkaCheck(admin, settings).describe(faultyBroker).refusal(settings).orElse("");
  }

  @Test
  void anAdminWithNoRightOnTheTopicStopsOnlyWhatCouldLoseData() throws InterruptedException {
    assertEquals("", refusalWithoutRights(OptionalInt.empty()));
    assertTrue(refusalWithoutRights(OptionalInt.of(2)).contains("KAFKA-20734"));
    properties.put(Settings.RECORDS, "state");
    assertEquals("", refusalWithoutRights(OptionalInt.empty()));
    properties.put(Settings.ON_GAP, "snapshot");
    assertTrue(refusalWithoutRights(OptionalInt.empty()).contains("DescribeConfigs"));
  }
}
