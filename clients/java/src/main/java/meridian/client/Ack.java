package meridian.client;

/** How far a plain write must have got before it is answered. */
public enum Ack {
  /** It is in the global log, and on disk in two regions. */
  GLOBAL,
  /**
   * It is durable in one region. That works while the region is cut off, but the write is lost if
   * the whole region is destroyed before it has been merged into the global log.
   */
  REGIONAL
}
