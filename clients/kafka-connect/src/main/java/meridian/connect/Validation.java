package meridian.connect;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import meridian.client.ForbiddenException;
import meridian.client.InvalidRequestException;
import meridian.client.Meridian;
import meridian.client.MeridianException;
import meridian.client.UnauthenticatedException;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigValue;

/** Finds what is wrong with a connector's settings, before Connect accepts them. */
final class Validation {
  private static final String EXACTLY_ONCE = "exactly.once.support";
  private static final String TOLERANCE = "errors.tolerance";
  private static final String CREATED_PARTITIONS = "topic.creation.default.partitions";
  private static final String CREATED_CLEANUP = "topic.creation.default.cleanup.policy";

  /** Kafka's rule for a topic's name, with room left for ".progress". */
  private static final Pattern TOPIC_NAME = Pattern.compile("(?!\\.{1,2}$)[a-zA-Z0-9._-]{1,240}");

  private static final int LONGEST_KEY_BYTES = 512;
  private static final Duration GATEWAY_TIMEOUT = Duration.ofSeconds(10);

  private final Map<String, String> properties;
  private final Map<String, ConfigValue> values;

  private Validation(Map<String, String> properties) {
    this.properties = properties;
    this.values = new HashMap<>(Settings.DEFINITION.validateAll(properties));
  }

  /** Gives every setting with its errors. No gateway is asked while any other error remains. */
  static Config of(Map<String, String> properties) {
    var validation = new Validation(properties);
    validation.checkNames();
    if (validation.isClean()) {
      var settings = new Settings(properties);
      validation.checkSource(settings);
      validation.checkDestination(settings);
      if (validation.isClean()) {
        validation.askGateway(settings);
      }
    }
    return new Config(new ArrayList<>(validation.values.values()));
  }

  private boolean isClean() {
    return values.values().stream().allMatch(value -> value.errorMessages().isEmpty());
  }

  private void refuse(String name, String reason) {
    values.computeIfAbsent(name, ConfigValue::new).addErrorMessage(name + ": " + reason);
  }

  private void refuseIf(boolean isWrong, String name, String reason) {
    if (isWrong) {
      refuse(name, reason);
    }
  }

  /** Connect's own setting of this name, which is empty if it was not given. */
  private String given(String name) {
    String value = properties.get(name);
    return value == null ? "" : value.strip();
  }

  private void checkNames() {
    for (String name : properties.keySet()) {
      boolean isUnknown = !Settings.DEFINITION.names().contains(name);
      refuseIf(name.startsWith("meridian.") && isUnknown, name, "there is no such setting");
    }
  }

  private void checkSource(Settings settings) {
    refuseIf(settings.getList(Settings.GATEWAYS).isEmpty(), Settings.GATEWAYS, "name at least one");
    refuseIf(
        settings.getString(Settings.PREFIX).getBytes(StandardCharsets.UTF_8).length
            > LONGEST_KEY_BYTES,
        Settings.PREFIX,
        "no key is longer than " + LONGEST_KEY_BYTES + " bytes");
    String authorities = settings.getString(Settings.CA);
    try {
      if (authorities != null) {
        Meridian.builder("unused").trust(Path.of(authorities));
      }
    } catch (UncheckedIOException | InvalidPathException e) {
      refuse(Settings.CA, "the file " + authorities + " cannot be read");
    } catch (InvalidRequestException e) {
      refuse(Settings.CA, e.getMessage());
    }
  }

  private void checkDestination(Settings settings) {
    refuseIf(
        !TOPIC_NAME.matcher(settings.topic()).matches(),
        Settings.TOPIC,
        "use 1 to 240 letters, digits, dots, underscores and hyphens");
    refuseIf(
        !given(EXACTLY_ONCE).equalsIgnoreCase("required"),
        EXACTLY_ONCE,
        "set it to \"required\", so that Connect refuses workers that could repeat records");
    refuseIf(
        given(TOLERANCE).equalsIgnoreCase("all"),
        TOLERANCE,
        "\"all\" would drop the records that Kafka refuses, and tell no consumer");
    refuseIf(
        given(CREATED_CLEANUP).contains("compact") && !settings.sendsState(),
        CREATED_CLEANUP,
        "compacting changes would lose attributes; set " + Settings.RECORDS + " to \"state\"");
    String created = given(CREATED_PARTITIONS);
    refuseIf(
        !created.isEmpty() && !created.equals(Integer.toString(settings.partitions())),
        Settings.PARTITIONS,
        "it must be the same as " + CREATED_PARTITIONS);
  }

  private void askGateway(Settings settings) {
    try (Meridian client = settings.newClient()) {
      settings.presentPosition(client.withTimeout(GATEWAY_TIMEOUT));
    } catch (UnauthenticatedException | ForbiddenException e) {
      refuse(Settings.TOKEN, e.getMessage());
    } catch (MeridianException e) {
      refuse(Settings.GATEWAYS, e.getMessage());
    }
  }
}
