package meridian.connect;

import java.time.Instant;
import java.util.List;
import org.apache.kafka.connect.source.SourceRecord;

/**
 * Records of one event of a share's watch, which go into one Kafka transaction. There may be none.
 *
 * @param completeAt the share's {@link Offset#completeAt} once they have been sent
 */
record Batch(int share, List<SourceRecord> records, Instant completeAt) {
  private static final int OVERHEAD_BYTES = 200;

  /** Roughly the memory that it takes. */
  long bytes() {
    long bytes = OVERHEAD_BYTES;
    for (SourceRecord record : records) {
      bytes += OVERHEAD_BYTES + (record.value() instanceof String json ? json.length() : 0);
    }
    return bytes;
  }
}
