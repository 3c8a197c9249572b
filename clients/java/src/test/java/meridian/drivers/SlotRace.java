package meridian.drivers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import meridian.client.Meridian;
import meridian.client.MeridianBuilder;
import meridian.client.RetryLaterException;
import meridian.client.Transacted;
import meridian.client.UnknownOutcomeException;
import meridian.client.Update;
import meridian.client.Value;

/**
 * Callers in every region race for the same numbered slots, until the standard input ends.
 *
 * <p>The arguments are a prefix for the keys, and then each region's gateways, joined by commas.
 * Each region has one client, which its callers share. A caller prints one line for each slot that
 * it tries: the slot, its own name, and {@code won} or the name of the holder that it found.
 */
public final class SlotRace {
  private static final int CALLERS_IN_A_REGION = 4;

  private final String prefix;

  /** The lowest slot that nobody is known to hold. */
  private final AtomicInteger frontier = new AtomicInteger();

  private volatile boolean isOver;

  private SlotRace(String prefix) {
    this.prefix = prefix;
  }

  public static void main(String[] arguments) throws Exception {
    var race = new SlotRace(arguments[0]);
    var regions = new ArrayList<>(List.of(arguments).subList(1, arguments.length));
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          failure.printStackTrace();
          System.exit(1);
        });
    for (int region = 0; region < regions.size(); region++) {
      MeridianBuilder builder =
          Meridian.builder(regions.get(0).split(",")).timeout(Duration.ofSeconds(3));
      regions.stream().skip(1).forEach(other -> builder.otherRegion(other.split(",")));
      Meridian db = builder.build();
      for (int caller = 0; caller < CALLERS_IN_A_REGION; caller++) {
        String name = region + "-" + caller;
        new Thread(() -> race.run(db, name)).start();
      }
      Collections.rotate(regions, -1);
    }
    System.in.readAllBytes();
    race.isOver = true;
  }

  private void run(Meridian db, String name) {
    while (!isOver) {
      int slot = frontier.get();
      System.out.println(slot + " " + name + " " + claim(db, prefix + slot, name));
      frontier.accumulateAndGet(slot + 1, Math::max);
    }
  }

  /** A caller that finds its own name was wrongly told that an earlier try had no effect. */
  private static String claim(Meridian db, String key, String name) {
    Supplier<Transacted<?>> fresh =
        () ->
            db.transact(
                tx -> {
                  Optional<Value> holder = tx.get(key, "holder");
                  if (holder.isEmpty()) {
                    tx.write(Update.of(key).set("holder", name).add("claims", 1));
                  }
                  return holder.map(Value::asText).orElse("won");
                });
    Supplier<Transacted<?>> next = fresh;
    while (true) {
      try {
        return (String) next.get().value();
      } catch (UnknownOutcomeException e) {
        next = () -> (Transacted<?>) e.request().send();
      } catch (RetryLaterException e) {
        next = fresh;
      }
    }
  }
}
