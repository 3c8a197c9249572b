package meridian.client;

/**
 * The bookmark of the answer whose position a series of calls goes on from. Only that says which
 * branch of the log the position is on, so it is sent even if the client has forgotten its own.
 */
final class Anchor {
  String bookmark = "";
}
