/**
 * The Java client for Meridian, a geo-replicated database. Start from {@link
 * meridian.client.Meridian}.
 *
 * <p>Every write has a position in one global log, and every read is a snapshot at one position.
 * Positions rise, but may skip. Transactions are strictly serializable.
 *
 * <p>No argument may be null, and no method returns null unless it says so.
 */
package meridian.client;
