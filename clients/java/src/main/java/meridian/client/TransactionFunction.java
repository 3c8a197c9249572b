package meridian.client;

/**
 * What {@link Meridian#transact} runs, perhaps several times.
 *
 * @param <T> what it returns
 * @param <E> a checked exception that it may throw
 */
@FunctionalInterface
public interface TransactionFunction<T, E extends Exception> {
  /** Reads and writes through the transaction, and has finished doing so when it returns. */
  T run(Transaction tx) throws E;
}
