package meridian.connect;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.client.At;
import meridian.client.Cursor;
import meridian.client.Filter;
import meridian.client.Meridian;
import meridian.client.MeridianBuilder;
import org.apache.kafka.common.config.AbstractConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.ConfigDef.Importance;
import org.apache.kafka.common.config.ConfigDef.Range;
import org.apache.kafka.common.config.ConfigDef.Type;
import org.apache.kafka.common.config.ConfigDef.ValidString;
import org.apache.kafka.common.config.ConfigException;

/** A connector's settings. The token's type is a password, so Kafka never prints it. */
final class Settings extends AbstractConfig {
  static final String GATEWAYS = "meridian.gateways";
  static final String TOKEN = "meridian.token";
  static final String CA = "meridian.ca";
  static final String PREFIX = "meridian.prefix";
  static final String SHARES = "meridian.shares";
  static final String START = "meridian.start";
  static final String RECORDS = "meridian.records";
  static final String ON_GAP = "meridian.on.gap";
  static final String BROKERS_FIXED = "meridian.brokers.fixed";
  static final String TOPIC = "topic";
  static final String PARTITIONS = "topic.partitions";

  /** Connect's own setting, without which it creates no topic. */
  static final String CREATED_PARTITIONS = "topic.creation.default.partitions";

  /** Each share takes a connection and a thread. */
  static final int MOST_SHARES = 256;

  static final ConfigDef DEFINITION =
      new ConfigDef()
          .define(
              GATEWAYS,
              Type.LIST,
              ConfigDef.NO_DEFAULT_VALUE,
              Importance.HIGH,
              "A gateway or two of each region, nearest first, as URLs or host:port.")
          .define(
              TOPIC,
              Type.STRING,
              ConfigDef.NO_DEFAULT_VALUE,
              Importance.HIGH,
              "The topic to write to. Progress goes to the topic of this name plus \".progress\".")
          .define(
              TOKEN,
              Type.PASSWORD,
              null,
              Importance.HIGH,
              "For a secured cluster, a token that may read the prefix.")
          .define(
              CA,
              Type.STRING,
              null,
              Importance.HIGH,
              "For a secured cluster, the path of its ca.pem on every worker.")
          .define(
              PREFIX,
              Type.STRING,
              "",
              Importance.MEDIUM,
              "Only the entities whose keys start with this are copied. It cannot be changed later.")
          .define(
              SHARES,
              Type.INT,
              16,
              Range.between(1, MOST_SHARES),
              Importance.MEDIUM,
              "How many shares the entities are divided into, which is the most tasks that can run."
                  + " It cannot be changed later.")
          .define(
              START,
              Type.STRING,
              "snapshot",
              Importance.MEDIUM,
              "A new connector first copies the entities that exist. Given a position of the log instead, it copies only the writes after that.")
          .define(
              RECORDS,
              Type.STRING,
              "changes",
              ValidString.in("changes", "state"),
              Importance.MEDIUM,
              "Whether a record has what a write changed, or the entity's whole state after it."
                  + " Only a topic of states may be compacted. It cannot be changed later.")
          .define(
              ON_GAP,
              Type.STRING,
              "fail",
              ValidString.in("fail", "snapshot"),
              Importance.MEDIUM,
              "What a task does if Meridian no longer has what comes next: it fails, or it sends a"
                  + " gap record and a new snapshot.")
          .define(
              BROKERS_FIXED,
              Type.BOOLEAN,
              false,
              Importance.LOW,
              "Whether the brokers are known to have the fix of KAFKA-20734. Otherwise those of Kafka 4.3 and 4.4 are refused, since they do not tell their patch release.")
          .define(
              PARTITIONS,
              Type.INT,
              ConfigDef.NO_DEFAULT_VALUE,
              Range.atLeast(1),
              Importance.HIGH,
              "How many of the topic's partitions are written to. It cannot be changed later.");

  Settings(Map<String, String> properties) {
    super(DEFINITION, properties, false);
  }

  String topic() {
    return getString(TOPIC);
  }

  String progressTopic() {
    return topic() + ".progress";
  }

  int partitions() {
    return getInt(PARTITIONS);
  }

  int shares() {
    return getInt(SHARES);
  }

  /** As it was given. Kafka trims a setting, but a key may begin or end with white space. */
  String prefix() {
    return (String) originals().getOrDefault(PREFIX, "");
  }

  Filter filter(int share) {
    return sendsState() ? entitiesOf(share).withValues() : filterOfChanges(share);
  }

  Filter filterOfChanges(int share) {
    return entitiesOf(share).withMarks();
  }

  private Filter entitiesOf(int share) {
    return Filter.prefix(prefix()).share(share, shares());
  }

  /**
   * Where a share starts if it has no offset. That cannot be "now": Connect saves nothing before a
   * share's first commit, so each restart until then would choose a later start, and skip writes.
   *
   * @throws ConfigException if the setting is neither "snapshot" nor a position
   */
  Cursor start() {
    String start = getString(START);
    if (start.equals("snapshot")) {
      return Cursor.snapshot();
    } else if (start.matches("[0-9]{1,18}")) {
      return Cursor.after(Long.parseLong(start));
    }
    throw new ConfigException(START, start, "give \"snapshot\", or the position to start after");
  }

  boolean sendsState() {
    return getString(RECORDS).equals("state");
  }

  boolean sendsSnapshotAfterGap() {
    return getString(ON_GAP).equals("snapshot");
  }

  /** What would go wrong if the topic were compacted, if anything. */
  Optional<String> harmOfCompaction() {
    if (!sendsState()) {
      return Optional.of(
          "compacting changes would lose attributes; set " + RECORDS + " to \"state\"");
    } else if (sendsSnapshotAfterGap()) {
      return Optional.of(
          "an entity that is removed or erased in a gap gets no tombstone, so a compacted topic would keep it for ever; set "
              + ON_GAP
              + " to \"fail\"");
    }
    return Optional.empty();
  }

  /** The settings that give a saved offset its meaning, and so can never change. */
  String fixedPart() {
    return String.join(
        ", ",
        List.of(TOPIC, PARTITIONS, PREFIX, SHARES, RECORDS).stream()
            .map(it -> it + "=" + (it.equals(PREFIX) ? prefix() : get(it)))
            .toList());
  }

  /** Makes a client, which tries the gateways in order and learns of their regions' others. */
  Meridian newClient() {
    List<String> gateways = getList(GATEWAYS);
    MeridianBuilder builder = Meridian.builder(gateways.get(0));
    gateways.stream().skip(1).forEach(builder::otherRegion);
    Optional.ofNullable(getString(CA)).map(Path::of).ifPresent(builder::trust);
    Optional.ofNullable(getPassword(TOKEN)).ifPresent(token -> builder.token(token.value()));
    return builder.build();
  }

  /** Asks for a position of the log, with a read that needs no more rights than the watch. */
  long position(Meridian client, At at) {
    return client.read(at, List.of(prefix().isEmpty() ? "-" : prefix()), "-").position();
  }
}
