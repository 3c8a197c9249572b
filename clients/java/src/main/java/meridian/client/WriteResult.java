package meridian.client;

import java.util.OptionalLong;

/** How one of many writes ended. */
public sealed interface WriteResult {
  /** It took effect. A {@linkplain Ack#REGIONAL regional} ack has no position. */
  record Written(OptionalLong position) implements WriteResult {}

  /**
   * It had no effect, unless the reason is a {@link TooOldException} and its outcome had been
   * unknown. {@link Request#findInStream} then says.
   */
  record Failed(MeridianException reason) implements WriteResult {}
}
