package meridian.connect;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.metrics.PluginMetrics;
import org.apache.kafka.common.metrics.internals.PluginMetricsImpl;
import org.apache.kafka.connect.source.SourceRecord;
import org.apache.kafka.connect.source.SourceTaskContext;
import org.apache.kafka.connect.storage.OffsetStorageReader;

/** Runs one task as a Connect worker would, with the offsets that earlier ones have committed. */
final class FakeWorker implements SourceTaskContext, OffsetStorageReader, AutoCloseable {
  private final Map<Object, Map<String, Object>> offsets;
  private final Metrics metrics;
  private final PluginMetricsImpl pluginMetrics;
  private final MeridianSourceTask task = new MeridianSourceTask();
  private final List<SourceRecord> polled = new ArrayList<>();

  FakeWorker(
      Map<String, String> settings, Map<Object, Map<String, Object>> offsets, Metrics metrics) {
    this.offsets = offsets;
    this.metrics = metrics;
    this.pluginMetrics = new PluginMetricsImpl(metrics, Map.of());
    var connector = new MeridianSource();
    connector.start(settings);
    task.initialize(this);
    task.start(connector.taskConfigs(1).get(0));
  }

  List<SourceRecord> poll() throws InterruptedException {
    List<SourceRecord> records = task.poll();
    polled.addAll(records);
    return records;
  }

  /** Polls until it has at least this many records of entities, and leaves out progress. */
  List<SourceRecord> take(int count) throws InterruptedException {
    var records = new ArrayList<SourceRecord>();
    while (records.size() < count) {
      poll().stream().filter(it -> !it.topic().endsWith(".progress")).forEach(records::add);
    }
    return records;
  }

  /** Commits all that has been polled. */
  void commit() {
    polled.forEach(it -> offsets.put(it.sourcePartition(), new HashMap<>(it.sourceOffset())));
    task.commit();
  }

  /** Waits for the metric. */
  double lag() throws InterruptedException {
    while (true) {
      for (var metric : metrics.metrics().values()) {
        if (metric.metricName().name().equals("lag-seconds")) {
          return (Double) metric.metricValue();
        }
      }
      Thread.sleep(10);
    }
  }

  @Override
  public Map<String, String> configs() {
    throw new UnsupportedOperationException();
  }

  @Override
  public OffsetStorageReader offsetStorageReader() {
    return this;
  }

  @Override
  public PluginMetrics pluginMetrics() {
    return pluginMetrics;
  }

  @Override
  public <T> Map<String, Object> offset(Map<String, T> partition) {
    return offsets.get(partition);
  }

  @Override
  public <T> Map<Map<String, T>, Map<String, Object>> offsets(Collection<Map<String, T>> names) {
    var found = new HashMap<Map<String, T>, Map<String, Object>>();
    names.forEach(it -> found.put(it, offset(it)));
    return found;
  }

  @Override
  public void close() throws IOException {
    task.stop();
    pluginMetrics.close();
  }
}
