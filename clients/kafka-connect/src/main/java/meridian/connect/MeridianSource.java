package meridian.connect;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.config.Config;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.connect.connector.Task;
import org.apache.kafka.connect.source.ExactlyOnceSupport;
import org.apache.kafka.connect.source.SourceConnector;

/**
 * Copies Meridian's writes into a topic. A consumer with {@code isolation.level=read_committed}
 * gets every write once, and each entity's in the order of the log.
 */
public final class MeridianSource extends SourceConnector {
  /** The version in the jar's manifest. */
  static final String VERSION =
      Objects.requireNonNullElse(
          MeridianSource.class.getPackage().getImplementationVersion(), "unknown");

  private Map<String, String> properties;

  @Override
  public String version() {
    return VERSION;
  }

  @Override
  public ConfigDef config() {
    return Settings.DEFINITION;
  }

  /** Checks the settings, and then that a gateway answers and lets the token read the prefix. */
  @Override
  public Config validate(Map<String, String> properties) {
    return Validation.of(properties);
  }

  @Override
  public ExactlyOnceSupport exactlyOnceSupport(Map<String, String> properties) {
    return ExactlyOnceSupport.SUPPORTED;
  }

  @Override
  public void start(Map<String, String> properties) {
    this.properties = new HashMap<>(properties);
  }

  @Override
  public Class<? extends Task> taskClass() {
    return MeridianSourceTask.class;
  }

  /** Gives each task its index and the number of tasks, from which it works out its shares. */
  @Override
  public List<Map<String, String>> taskConfigs(int maxTasks) {
    int count = Math.min(maxTasks, new Settings(properties).shares());
    var tasks = new ArrayList<Map<String, String>>();
    for (int index = 0; index < count; index++) {
      var task = new HashMap<>(properties);
      task.put(MeridianSourceTask.INDEX, Integer.toString(index));
      task.put(MeridianSourceTask.COUNT, Integer.toString(count));
      tasks.add(task);
    }
    return tasks;
  }

  @Override
  public void stop() {
    // Only tasks hold connections.
  }
}
