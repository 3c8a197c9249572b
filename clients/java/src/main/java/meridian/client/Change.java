package meridian.client;

import java.time.Instant;
import java.util.Optional;

/** One item of an entity's history. */
public sealed interface Change {
  /** Its position in the log. */
  long position();

  /**
   * A write. One that was imported has no time or origin.
   *
   * @param time when it was merged into the global log
   * @param origin the region that took it
   */
  record Written(long position, Optional<Instant> time, Optional<String> origin, Write write)
      implements Change {}

  /** Stands for the writes through this position, which are past the cluster's retention. */
  record Forgotten(long position) implements Change {}
}
