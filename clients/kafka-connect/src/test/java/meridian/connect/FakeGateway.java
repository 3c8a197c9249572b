package meridian.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** A gateway whose watches give what a test says, and then end, so that they are opened again. */
final class FakeGateway implements AutoCloseable {
  static final ObjectMapper JSON = new ObjectMapper();
  static final long PRESENT = 7;

  /** Gives the events for a watch's parameters. */
  volatile Function<Map<String, String>, String> watch = parameters -> "";

  /** What a read gives at any position. */
  final Map<String, Map<String, Object>> entities = new ConcurrentHashMap<>();

  final List<String> keysRead = new CopyOnWriteArrayList<>();

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final HttpServer server;

  FakeGateway() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getByName("127.0.0.1"), 0), 0);
    server.createContext("/livez", exchange -> answer(exchange, 200, ""));
    server.createContext("/v1/read", this::read);
    server.createContext("/v1/watch", this::watch);
    server.setExecutor(threads);
    server.start();
  }

  String address() {
    return "127.0.0.1:" + server.getAddress().getPort();
  }

  static String event(String name, Map<String, ?> fields) {
    return (name.isEmpty() ? "" : "event: " + name + "\n") + "data: " + json(fields) + "\n\n";
  }

  static String error(String code) {
    return event("error", Map.of("error", Map.of("code", code, "message", code)));
  }

  private static String json(Object value) {
    return JSON.valueToTree(value).toString();
  }

  private void watch(HttpExchange exchange) throws IOException {
    var parameters = new HashMap<String, String>();
    for (String pair : exchange.getRequestURI().getRawQuery().split("&")) {
      String[] halves = pair.split("=", 2);
      parameters.put(halves[0], URLDecoder.decode(halves[1], UTF_8));
    }
    answer(exchange, 200, watch.apply(parameters));
  }

  private void read(HttpExchange exchange) throws IOException {
    JsonNode request = JSON.readTree(exchange.getRequestBody());
    if (request.path("at_least").asLong() > PRESENT) {
      answer(exchange, 400, json(Map.of("error", Map.of("code", "invalid", "message", "ahead"))));
      return;
    }
    String key = request.get("entities").get(0).asText();
    if (request.has("at")) {
      keysRead.add(key);
    }
    var cells = new HashMap<String, Object>();
    entities.getOrDefault(key, Map.of()).forEach((name, value) -> cells.put(name, cell(value)));
    answer(
        exchange,
        200,
        json(Map.of("position", PRESENT, "bookmark", "read", "entities", Map.of(key, cells))));
  }

  static Object cell(Object value) {
    return Map.of("value", value, "version", 1);
  }

  private static void answer(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  @Override
  public void close() {
    server.stop(0);
    threads.shutdownNow();
  }
}
