package meridian.connect;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandoffTest {
  private final Handoff<String> handoff = new Handoff<>(4, String::length);

  @Test
  void aWriterWaitsWhileItIsFull() throws InterruptedException {
    handoff.put("larger than the bound");
    var writer =
        new Thread(
            new FutureTask<Void>(
                () -> {
                  handoff.put("next");
                  return null;
                }));
    writer.start();
    while (writer.isAlive() && writer.getState() != Thread.State.WAITING) {
      Thread.sleep(1);
    }
    assertEquals(List.of("larger than the bound"), handoff.takeAll(Duration.ZERO));
    assertEquals(List.of("next"), handoff.takeAll(Duration.ofMinutes(1)));
  }

  @Test
  void aFailureIsThrownAfterTheItemsThatCameBeforeIt() throws InterruptedException {
    var failure = new IllegalStateException();
    handoff.put("a");
    handoff.fail(failure);
    assertEquals(List.of("a"), handoff.takeAll(Duration.ZERO));
    assertSame(failure, assertThrows(RuntimeException.class, () -> handoff.takeAll(Duration.ZERO)));
  }
}
