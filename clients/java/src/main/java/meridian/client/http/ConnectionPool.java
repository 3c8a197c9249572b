package meridian.client.http;

import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLContext;

/** Owns every socket of one client, and keeps a bounded number of idle ones for reuse. */
public final class ConnectionPool implements AutoCloseable {
  private static final Duration LONGEST_IDLE = Duration.ofMinutes(1);

  private final SSLContext tls;
  private final int mostIdle;
  private final Resolver resolver = new Resolver();
  private final Set<Connection> open = new HashSet<>();

  /** The most recently used comes first. */
  private final Deque<Connection> idle = new ArrayDeque<>();

  /** For each host with several addresses, how many connections to it have failed. */
  private final Map<String, Integer> failuresByHost = new ConcurrentHashMap<>();

  private boolean isClosed;

  /** The context may be null if no address is secure. */
  public ConnectionPool(SSLContext tls, int mostIdle) {
    this.tls = tls;
    this.mostIdle = mostIdle;
  }

  /** Starts an exchange, which takes no connection until it is sent. */
  public Exchange exchange(Address address) {
    return new Exchange(this, address);
  }

  /** Gives a live connection that was idle, or null. */
  Connection reuse(Address address) {
    Connection connection;
    while ((connection = takeIdle(address)) != null && connection.isStale()) {
      discard(connection);
    }
    return connection;
  }

  private synchronized Connection takeIdle(Address address) {
    for (Iterator<Connection> each = idle.iterator(); each.hasNext(); ) {
      Connection connection = each.next();
      if (connection.address.equals(address)) {
        each.remove();
        return connection;
      }
    }
    return null;
  }

  synchronized Connection create(Address address) throws IOException {
    if (isClosed) {
      throw new IOException("the client has been closed");
    }
    var connection = new Connection(address);
    open.add(connection);
    return connection;
  }

  /** After a failure, the next connection to the same name goes to its next address. */
  void connect(Connection connection, int timeoutMillis) throws IOException {
    String name = connection.address.host();
    InetAddress[] hosts = resolver.addresses(name, connection.closed, timeoutMillis);
    int failures = failuresByHost.getOrDefault(name, 0);
    try {
      connection.connect(hosts[Math.floorMod(failures, hosts.length)], tls, timeoutMillis);
    } catch (IOException e) {
      if (hosts.length > 1) {
        failuresByHost.put(name, failures + 1);
      }
      throw e;
    }
  }

  synchronized void giveBack(Connection connection) {
    connection.idleSince = System.nanoTime();
    idle.addFirst(connection);
    if (idle.size() > mostIdle) {
      discard(idle.removeLast());
    }
  }

  synchronized void discard(Connection connection) {
    open.remove(connection);
    connection.close();
  }

  /** Closes the connections that have not been used lately. */
  public synchronized void closeUnused() {
    long now = System.nanoTime();
    while (!idle.isEmpty() && now - idle.getLast().idleSince > LONGEST_IDLE.toNanos()) {
      discard(idle.removeLast());
    }
  }

  /** Closes every connection, which ends the exchanges that are under way. */
  @Override
  public synchronized void close() {
    isClosed = true;
    open.forEach(Connection::close);
    open.clear();
    idle.clear();
  }
}
