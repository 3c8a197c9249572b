package meridian.client;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import meridian.client.Sequences.Reserved;
import org.junit.jupiter.api.Test;

/** A request that stays open does not make the cluster keep all of its client's later outcomes. */
class SequencesTest {
  private final Sequences sequences = new Sequences("usual");

  private Reserved next(int count, int seconds) {
    return sequences.reserve(count, TimeUnit.SECONDS.toNanos(seconds));
  }

  @Test
  void spareNamesAreUsedOnlyWhileSomeRequestIsBothOldAndFarBehind() {
    assertEquals(new Reserved("usual", 1, 1), next(31, 0));
    assertEquals(new Reserved("usual", 32, 1), next(1, 5));
    assertEquals(new Reserved("usu.1", 33, 33), next(100, 5));
    assertEquals(new Reserved("usu.1", 133, 33), next(1, 9));
    sequences.release(33);
    assertEquals(new Reserved("usu.1", 134, 133), next(1, 9));
    sequences.release(1);
    assertEquals(new Reserved("usual", 135, 32), next(1, 9));
  }

  @Test
  void clientsThatSettleNothingTakeNoMoreThanSixteenNames() {
    assertEquals(
        16, IntStream.range(0, 1000).mapToObj(it -> next(1, it).name()).distinct().count());
  }
}
