package meridian.client;

/**
 * The end of a transaction that stands.
 *
 * @param value what the last run of its function returned, which may be null
 * @param position that of the commit, or that of the snapshot if there was nothing to commit
 */
public record Transacted<T>(T value, long position) {}
