/**
 * A Kafka Connect source that copies Meridian's writes into a topic, exactly once.
 *
 * <p>{@link meridian.connect.MeridianSource} divides the entities into shares, and deals those
 * among its tasks. Each share has a watch, whose cursor is the share's offset. Connect commits
 * records and offsets in one Kafka transaction, and fences a task that has been replaced, so a task
 * only has to resume from the offsets that it is given.
 */
package meridian.connect;
