package meridian.connect;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.ToLongFunction;

/**
 * A queue between threads that is bounded in bytes, and whose reader takes all that there is at
 * once. Writers wait while it is full, so it passes its bound by at most one item.
 */
final class Handoff<T> {
  private final long mostBytes;
  private final ToLongFunction<T> bytesOf;
  private final ReentrantLock lock = new ReentrantLock();
  private final Condition hasRoom = lock.newCondition();
  private final Condition hasNews = lock.newCondition();

  private List<T> items = new ArrayList<>();
  private long bytes;
  private RuntimeException failure;

  Handoff(long mostBytes, ToLongFunction<T> bytesOf) {
    this.mostBytes = mostBytes;
    this.bytesOf = bytesOf;
  }

  void put(T item) throws InterruptedException {
    long size = bytesOf.applyAsLong(item);
    lock.lockInterruptibly();
    try {
      while (bytes >= mostBytes) {
        hasRoom.await();
      }
      items.add(item);
      bytes += size;
      hasNews.signal();
    } finally {
      lock.unlock();
    }
  }

  /** Makes the reader throw this, once it has taken the items that were put earlier. */
  void fail(RuntimeException cause) {
    lock.lock();
    try {
      if (failure == null) {
        failure = cause;
      }
      hasNews.signal();
    } finally {
      lock.unlock();
    }
  }

  /** Takes every item, in order. It waits this long for a first one, and may then give none. */
  List<T> takeAll(Duration patience) throws InterruptedException {
    lock.lockInterruptibly();
    try {
      long nanos = patience.toNanos();
      while (items.isEmpty() && failure == null && nanos > 0) {
        nanos = hasNews.awaitNanos(nanos);
      }
      List<T> taken = items;
      if (failure != null) {
        if (taken.isEmpty()) {
          throw failure;
        }
        // Other writers must not put off the failure by refilling the queue.
        bytes = mostBytes;
      } else {
        bytes = 0;
        hasRoom.signalAll();
      }
      items = new ArrayList<>();
      return taken;
    } finally {
      lock.unlock();
    }
  }
}
