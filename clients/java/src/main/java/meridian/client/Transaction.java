package meridian.client;

import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * One run of a transaction's function. It reads from one snapshot, with its own writes laid over
 * that. Threads may share it until the function returns; after that, every method throws {@link
 * IllegalStateException}. After a wrong argument or a failed read, the run commits nothing, even if
 * the function catches the exception.
 */
public final class Transaction {
  private final ReadSet reads;
  private final WriteSet writes;
  private final boolean isPipelined;
  private final Lock lock = new ReentrantLock();
  private boolean hasEnded;

  /** Fails the whole run, which must not commit without one of its reads or writes. */
  private RuntimeException failure;

  Transaction(ReadSet reads, WriteSet writes, boolean isPipelined) {
    this.reads = reads;
    this.writes = writes;
    this.isPipelined = isPipelined;
  }

  /** Reads one attribute. Only a write to that attribute conflicts with this. */
  public Optional<Value> get(String key, String attribute) {
    return read(Collections.singleton(key), attribute).get(key).get(attribute);
  }

  /** Reads one whole entity. Any write to it conflicts with this. */
  public Entity get(String key) {
    return read(Collections.singleton(key)).get(key);
  }

  /** Reads several entities in one call. With no attributes named, it reads them whole. */
  public Snapshot read(Collection<String> keys, String... attributes) {
    return step(
        () -> {
          List<String> wanted = names(keys);
          List<String> names = names(Arrays.asList(attributes));
          reads.fetch(wanted, names);
          var entities = new LinkedHashMap<String, Entity>();
          wanted.forEach(key -> entities.put(key, writes.entity(key, names)));
          return new Snapshot(reads.position(), entities);
        });
  }

  /**
   * Gives the sorted keys of all the entities whose attribute has this {@linkplain Value#of value}.
   * It is a conflict if another transaction adds an entity to that result, or takes one out. No
   * other write is, even to a hit.
   *
   * @throws InvalidRequestException unless the attribute is both indexed and transactional, if
   *     there are over 1,000 hits, and in a {@linkplain TransactOption#PIPELINED pipelined}
   *     transaction
   */
  public List<String> search(String attribute, Object value) {
    return step(
        () -> {
          if (isPipelined) {
            throw new InvalidRequestException(
                "a pipelined transaction cannot search, since the index has no pending values");
          }
          Json.requireUnicode(attribute);
          return writes.search(attribute, Value.of(value));
        });
  }

  /**
   * Adds writes, which apply after those so far. Nothing is sent until the function returns. If
   * this throws, the run commits nothing, even if the function catches the exception.
   */
  public void write(Update... updates) {
    buffer(() -> List.of(updates).forEach(writes::add));
  }

  /**
   * Has the transaction {@linkplain DeclinedException declined}, and not run again, unless the
   * condition holds where it commits. It is tested on what the writes so far leave.
   */
  public void require(Condition condition) {
    buffer(() -> writes.require(Objects.requireNonNull(condition, "condition")));
  }

  private static List<String> names(Collection<String> given) {
    List<String> names = List.copyOf(given);
    names.forEach(Json::requireUnicode);
    return names;
  }

  private void buffer(Runnable action) {
    step(
        () -> {
          action.run();
          return null;
        });
  }

  private <R> R step(Supplier<R> action) {
    lock.lock();
    try {
      if (hasEnded) {
        throw new IllegalStateException("this run of the transaction's function has ended");
      } else if (failure != null) {
        throw failure;
      }
      return action.get();
    } catch (RuntimeException e) {
      failure = e;
      throw e;
    } finally {
      lock.unlock();
    }
  }

  /** Ends the run, and gives what has failed it, or null. */
  RuntimeException end() {
    lock.lock();
    try {
      hasEnded = true;
      return failure;
    } finally {
      lock.unlock();
    }
  }
}
