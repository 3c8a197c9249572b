package meridian.client;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Part of a {@link Listing}. All of a listing's pages are from one position.
 *
 * @param next goes on from here, in this client or another, by {@link Listing#resumeAt}. The last
 *     page has none.
 * @param partial whether the next page has more attributes of this one's last entity, as only a
 *     scan's can
 * @param total the number of hits in all pages, if a search {@linkplain Query#withTotal asked for
 *     it}
 * @param redacted as in a {@link Snapshot}
 */
public record Page<T>(
    long position,
    List<T> items,
    Optional<String> next,
    boolean partial,
    OptionalLong total,
    boolean redacted) {
  /** Copies the items. */
  public Page {
    items = List.copyOf(items);
  }
}
