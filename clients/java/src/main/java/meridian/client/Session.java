package meridian.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import meridian.client.http.Address;
import meridian.client.http.ConnectionPool;
import meridian.client.http.Exchange;

/** The state that all of a client's calls share. Any number of threads may use it. */
final class Session implements AutoCloseable {
  /** Each call takes a connection. Further calls wait for one. */
  static final int MOST_CALLS_AT_ONCE = 256;

  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(5);

  final String name;
  final List<Route> routes;
  final ConnectionPool pool;
  final Supervisor supervisor;
  final Semaphore permits = new Semaphore(MOST_CALLS_AT_ONCE, true);
  final Sequences sequences;
  final Bookmarks bookmarks = new Bookmarks();
  private final boolean isPrivate;
  volatile Credentials credentials = Credentials.NONE;
  volatile boolean isClosed;

  /** The token may be null. */
  Session(String name, List<List<Address>> regions, SSLContext tls, String token) {
    this.name = name;
    this.sequences = new Sequences(name);
    this.routes = regions.stream().map(Route::new).toList();
    this.isPrivate = regions.stream().flatMap(List::stream).allMatch(Address::isSecure);
    if (token != null) {
      setToken(token);
    }
    this.pool = new ConnectionPool(tls, MOST_CALLS_AT_ONCE);
    this.supervisor = new Supervisor(pool);
  }

  void setToken(String token) {
    if (!isPrivate) {
      throw new InvalidRequestException("with a token, every gateway must be https");
    }
    credentials = Credentials.of(token);
  }

  void requireOpen() {
    if (isClosed) {
      throw new IllegalStateException("the client has been closed");
    }
  }

  /**
   * Makes a call that has no effect. It sends the anchor, and leaves the answer's bookmark there.
   */
  <R> R query(
      String path,
      Map<String, Object> body,
      Function<JsonObject, R> decoder,
      Anchor anchor,
      Deadline deadline) {
    return query(new Call<>(path, body, decoder, anchor), deadline);
  }

  <R> R query(Call<R> call, Deadline deadline) {
    Optional<Failure> failure = new Delivery(this, call, deadline).run();
    if (failure.isPresent()) {
      throw failure.get().toException();
    }
    return call.reply;
  }

  /** Asks a gateway that has just answered for the list of gateways, if that is due. */
  void discover(Route route, Address gateway) {
    if (route.claimListing()) {
      supervisor.inBackground(() -> followList(gateway));
    }
  }

  private void followList(Address gateway) {
    Exchange exchange = pool.exchange(gateway);
    Future<?> limit = supervisor.abortAt(Deadline.after(LIST_TIMEOUT), exchange);
    try (exchange) {
      exchange.send("/v1/gateways", credentials.headers(), null);
      for (JsonObject json : Json.parse(exchange.readBody()).objects("regions")) {
        ListedRegion region = ListedRegion.fromJson(json, gateway.isSecure());
        routes.forEach(route -> route.revise(region));
      }
    } catch (IOException | JsonObject.Malformed | IllegalArgumentException e) {
      // The gateways that are known go on serving, and the list is asked for again later.
    } finally {
      limit.cancel(false);
    }
  }

  @Override
  public void close() {
    isClosed = true;
    pool.close();
    supervisor.close();
  }
}
