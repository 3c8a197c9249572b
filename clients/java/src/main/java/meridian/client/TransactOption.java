package meridian.client;

/** Changes how a transaction is run. */
public enum TransactOption {
  /**
   * Leaves out the check of a run that only reads, or that throws. It then waits for no other
   * region, but may miss a write that another client made just before.
   */
  ALLOW_STALE,

  /**
   * For a function that writes an attribute which many others write too. That then takes many
   * commits in each round trip between regions, and not one. If the function reads it by name, it
   * may be shown what the transaction before it has written but not yet committed, and is run again
   * if that one fails. The call returns only once all that it saw is known to be true. On such an
   * attribute it is first run as a rehearsal, whose values others may be shown.
   *
   * <p>It is not the default, because meanwhile the function may see a state that never existed,
   * and must not loop for ever on that. journal/chains.md has the measurements.
   */
  PIPELINED
}
