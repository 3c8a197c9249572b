package meridian.client.http;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.hc.core5.net.InetAddressUtils;

/**
 * Looks names up on other threads, since nothing wakes a thread that waits for a resolver. Callers
 * share their lookups, so there is at most one thread for each name.
 */
final class Resolver {
  private final Map<String, CompletableFuture<InetAddress[]>> lookups = new ConcurrentHashMap<>();

  /** Gives up once {@code abandoned} completes, or after the timeout unless that is 0. */
  InetAddress[] addresses(String name, CompletableFuture<?> abandoned, int timeoutMillis)
      throws IOException {
    if (InetAddressUtils.isIPv4(name) || InetAddressUtils.isIPv6(name)) {
      return InetAddress.getAllByName(name);
    }
    CompletableFuture<InetAddress[]> lookup =
        lookups.compute(name, (unused, last) -> last == null || last.isDone() ? start(name) : last);
    try {
      long limit = timeoutMillis == 0 ? Long.MAX_VALUE : timeoutMillis;
      if (CompletableFuture.anyOf(lookup, abandoned).get(limit, TimeUnit.MILLISECONDS)
          instanceof InetAddress[] found) {
        return found;
      }
    } catch (ExecutionException e) {
      throw new IOException(e.getCause().toString(), e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (TimeoutException e) {
      // It is reported below.
    }
    throw new InterruptedIOException("its name was not looked up in time");
  }

  private static CompletableFuture<InetAddress[]> start(String name) {
    var lookup = new CompletableFuture<InetAddress[]>();
    Runnable task =
        () -> {
          try {
            lookup.complete(InetAddress.getAllByName(name));
          } catch (UnknownHostException | RuntimeException e) {
            lookup.completeExceptionally(e);
          }
        };
    var thread = new Thread(task, "meridian-lookup");
    thread.setDaemon(true);
    thread.start();
    return lookup;
  }
}
