package meridian.client;

import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * A server on the loopback address that answers as a test tells it to, and counts its connections.
 */
final class FakeGateway implements AutoCloseable {
  static final String STAMP = "{\"bookmark\":\"b\",\"stamp\":\"s\"}";
  static final String WRITTEN = "{\"bookmark\":\"b\",\"stamp\":\"s\",\"position\":7}";

  /** Gives the body of an answer, or null to stay silent until the client hangs up. */
  interface Script {
    String answer(String path, String body) throws InterruptedException;
  }

  /** The paths of the calls that the script has been given. */
  final List<String> paths = new CopyOnWriteArrayList<>();

  final Set<Socket> connections = ConcurrentHashMap.newKeySet();
  volatile Script script;
  volatile String gatewayList = "{}";
  private final ServerSocket server = new ServerSocket(0, 1_000, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();

  /** Stamps, probes and the list of gateways are answered without the script. */
  FakeGateway(Script script) throws IOException {
    this.script = script;
    threads.submit(
        () -> {
          while (true) {
            Socket socket = server.accept();
            connections.add(socket);
            threads.submit(() -> serve(socket));
          }
        });
  }

  /** Waits for a condition. Only a test that is going to fail waits to the end. */
  static void eventually(Callable<Boolean> condition) throws Exception {
    Deadline deadline = Deadline.after(Duration.ofSeconds(60));
    while (!condition.call()) {
      assertFalse(deadline.hasPassed(), "the condition never came true");
      Thread.sleep(5);
    }
  }

  String url() {
    return "http://127.0.0.1:" + server.getLocalPort();
  }

  Meridian client() {
    return Meridian.builder(url()).timeout(Duration.ofSeconds(60)).build();
  }

  int count(String path) {
    return Collections.frequency(paths, path);
  }

  private Void serve(Socket socket) throws Exception {
    try (socket) {
      var in =
          new BufferedReader(
              new InputStreamReader(socket.getInputStream(), StandardCharsets.ISO_8859_1));
      for (String first; (first = in.readLine()) != null; ) {
        String path = first.split("[ ?]")[1];
        String body = readBody(in);
        String answer =
            switch (path) {
              case "/v1/stamp", "/livez" -> STAMP;
              case "/v1/gateways" -> gatewayList;
              default -> {
                paths.add(path);
                yield script.answer(path, body);
              }
            };
        if (answer != null) {
          String head =
              "HTTP/1.1 200 OK\r\nmeridian-direct: 1\r\nContent-Length: "
                  + answer.length()
                  + "\r\n\r\n";
          socket.getOutputStream().write((head + answer).getBytes(StandardCharsets.ISO_8859_1));
        }
      }
    } finally {
      connections.remove(socket);
    }
    return null;
  }

  private static String readBody(BufferedReader in) throws IOException {
    int length = 0;
    for (String line; !(line = in.readLine()).isEmpty(); ) {
      if (line.startsWith("Content-Length: ")) {
        length = Integer.parseInt(line.split(" ")[1]);
      }
    }
    var body = new StringBuilder();
    while (body.length() < length) {
      body.append((char) in.read());
    }
    return body.toString();
  }

  /** Stops as a killed process does, and returns once every connection has been closed. */
  void kill() throws IOException, InterruptedException {
    close();
    threads.awaitTermination(1, TimeUnit.MINUTES);
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : connections) {
      socket.close();
    }
    threads.shutdownNow();
  }
}
