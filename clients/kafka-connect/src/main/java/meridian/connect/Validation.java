package meridian.connect;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import meridian.client.At;
import meridian.client.Cursor;
import meridian.client.ForbiddenException;
import meridian.client.InvalidRequestException;
import meridian.client.Meridian;
import meridian.client.MeridianException;
import meridian.client.UnauthenticatedException;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigException;
import org.apache.kafka.common.config.ConfigValue;
import org.apache.kafka.connect.errors.ConnectException;

/** Finds what is wrong with a connector's settings, before Connect accepts them. */
final class Validation {
  private static final String EXACTLY_ONCE = "exactly.once.support";
  private static final String TOLERANCE = "errors.tolerance";
  private static final String TRANSFORMS = "transforms";
  private static final String CREATED_CLEANUP = "topic.creation.default.cleanup.policy";

  /** Kafka's rule for a topic's name, with room left for ".progress". */
  private static final Pattern TOPIC_NAME = Pattern.compile("(?!\\.{1,2}$)[a-zA-Z0-9._-]{1,240}");

  /**
   * The transforms that leave every record as it is, but for its headers. Connect saves no offset
   * for a record that a transform drops, and one that wraps values would lose tombstones.
   */
  private static final Set<String> HARMLESS_TRANSFORMS =
      Set.of(
          "org.apache.kafka.connect.transforms.InsertHeader",
          "org.apache.kafka.connect.transforms.DropHeaders");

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
    validation.checkSettings();
    if (validation.isClean()) {
      validation.askGateway(new Settings(properties));
    }
    return new Config(new ArrayList<>(validation.values.values()));
  }

  /**
   * Throws what {@link #of} would find without a gateway. Connect does not validate a connector
   * again when its plugin is upgraded.
   */
  static void require(Map<String, String> properties) {
    var validation = new Validation(properties);
    validation.checkSettings();
    if (!validation.isClean()) {
      throw new ConnectException(
          validation.values.values().stream()
              .flatMap(value -> value.errorMessages().stream())
              .collect(Collectors.joining("; ")));
    }
  }

  private void checkSettings() {
    checkNames();
    if (isClean()) {
      var settings = new Settings(properties);
      checkSource(settings);
      checkDestination(settings);
      checkTransforms();
    }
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
        settings.prefix().getBytes(StandardCharsets.UTF_8).length > LONGEST_KEY_BYTES,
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
    if (given(CREATED_CLEANUP).contains("compact")) {
      settings.harmOfCompaction().ifPresent(harm -> refuse(CREATED_CLEANUP, harm));
    }
    String created = given(Settings.CREATED_PARTITIONS);
    refuseIf(
        !created.isEmpty() && !created.equals(Integer.toString(settings.partitions())),
        Settings.PARTITIONS,
        "it must be the same as " + Settings.CREATED_PARTITIONS);
  }

  private void checkTransforms() {
    for (String alias : given(TRANSFORMS).split(",")) {
      refuseIf(
          !alias.isBlank()
              && !HARMLESS_TRANSFORMS.contains(given(TRANSFORMS + "." + alias.strip() + ".type")),
          TRANSFORMS,
          "%s could make records repeat or lose tombstones, so do its work in the consumers; a transform must be one of %s"
              .formatted(alias.strip(), HARMLESS_TRANSFORMS));
    }
  }

  private void askGateway(Settings settings) {
    try (Meridian client = settings.newClient()) {
      checkStart(settings, client.withTimeout(GATEWAY_TIMEOUT));
    } catch (UnauthenticatedException | ForbiddenException e) {
      refuse(Settings.TOKEN, e.getMessage());
    } catch (MeridianException e) {
      refuse(Settings.GATEWAYS, e.getMessage());
    }
  }

  private void checkStart(Settings settings, Meridian client) {
    long present = settings.position(client, At.recent());
    try {
      if (settings.start() instanceof Cursor.After start && start.position() > present) {
        settings.position(client, At.least(start.position()));
      }
    } catch (ConfigException | MeridianException e) {
      refuse(
          Settings.START,
          "%s. To start from now, give %d, which is the present position"
              .formatted(e.getMessage(), present));
    }
  }
}
