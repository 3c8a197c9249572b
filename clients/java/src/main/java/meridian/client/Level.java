package meridian.client;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The thousandths that a busy gateway sheds of plain writes, of gets, and of transactions' first
 * calls. It says so on every answer. The client sheds those itself, since a refusal costs the
 * gateway a good part of what the call would.
 */
record Level(int writes, int gets, int transactions) {
  static final String HEADER = "meridian-level";
  static final String TRANSACTION_HEADER = "meridian-transaction";
  private static final String DRAW_HEADER = "meridian-draw";

  /** A level is forgotten this long after the answer that had it. */
  static final Duration LIFE = Duration.ofSeconds(1);

  /** Every refusal of a call that is shed ends with this. */
  static final String LACK_OF_CORES = "(resource: cores)";

  static final String SHED_MESSAGE = "the region has more work than it can take " + LACK_OF_CORES;
  static final Duration SHED_RETRY_AFTER = Duration.ofMillis(250);

  private static final Pattern SHARES = Pattern.compile("(\\d{1,4}),(\\d{1,4}),(\\d{1,4})");

  /** Where a call is in a transaction. */
  enum Stage {
    NONE,
    FIRST,
    LATER
  }

  /** Gives null for a gateway that is not busy. */
  static Level parse(String header) {
    Matcher found = SHARES.matcher(header == null ? "" : header);
    if (!found.lookingAt()) {
      return null;
    }
    return new Level(
        Integer.parseInt(found.group(1)),
        Integer.parseInt(found.group(2)),
        Integer.parseInt(found.group(3)));
  }

  /** Draws for one send. It tells the gateway the draw, so that the call is not shed twice. */
  boolean admits(String path, Stage stage, Map<String, String> headers) {
    int draw = ThreadLocalRandom.current().nextInt(1000);
    headers.put(DRAW_HEADER, Integer.toString(draw));
    return draw >= share(path, stage);
  }

  private int share(String path, Stage stage) {
    if (stage != Stage.NONE) {
      return stage == Stage.FIRST ? transactions : 0;
    }
    return switch (path) {
      case "write", "writes" -> writes;
      case "read", "search", "history", "scan" -> gets;
      default -> 0;
    };
  }
}
