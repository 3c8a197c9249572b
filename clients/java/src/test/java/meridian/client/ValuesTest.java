package meridian.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.lang.management.ManagementFactory;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ValuesTest {
  /** A resend from another process must be the same request. */
  @Test
  void theOrderOfAMapDoesNotChangeARequest() {
    var forward = new TreeMap<>(Map.of("a", 1, "b", 2, "c", 3));
    var backward = new TreeMap<String, Integer>(Comparator.reverseOrder());
    backward.putAll(forward);
    for (Update first : List.of(Update.of("e").set("b", 0), Update.of("e").add("b", 1))) {
      assertEquals(first.setAll(forward).toWrites(), first.setAll(backward).toWrites());
    }
  }

  @Test
  void repeatedSetsMakeOneWriteAsInTheOtherLibraries() {
    assertEquals(
        Update.of("e").set("a", 2).toWrites(), Update.of("e").set("a", 1).set("a", 2).toWrites());
    assertEquals(2, Update.of("e").add("a", 1).add("a", 2).toWrites().size());
  }

  /** It compares processor time, which other processes do not add to. */
  @Test
  void marksOfShortNamesCostAboutAsMuchAsTheirValues() {
    var values = new HashMap<String, Value>();
    var marks = new HashMap<String, Long>();
    for (int serial = 0; serial < 140_000; serial++) {
      String name = Integer.toString(36 * 36 * 36 + serial, 36);
      values.put(name, Value.of(1));
      marks.put(name, 7L);
    }
    long withoutMarks = processorNanos(() -> new Entity("yard/1", values));
    long withMarks = processorNanos(() -> new Entity("yard/1", values, marks));
    assertTrue(withMarks < 50 * withoutMarks, withMarks + " ns against " + withoutMarks);
  }

  private static long processorNanos(Runnable work) {
    long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    work.run();
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before;
  }
}
