package meridian.client.http;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.hc.core5.http.config.Http1Config;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;

/**
 * One socket. It belongs to a channel, so that interrupting a thread that waits on it closes it and
 * wakes that thread.
 */
final class Connection {
  private static final int BUFFER_BYTES = 16 << 10;
  private static final Http1Config LIMITS =
      Http1Config.custom()
          .setBufferSize(BUFFER_BYTES)
          .setChunkSizeHint(BUFFER_BYTES)
          .setMaxLineLength(64 << 10)
          .setMaxHeaderCount(200)
          .build();

  final Address address;
  final DefaultBHttpClientConnection http = new DefaultBHttpClientConnection(LIMITS);
  final CompletableFuture<Void> closed = new CompletableFuture<>();
  private final SocketChannel channel;

  /** When it was last returned to the pool, by {@link System#nanoTime}. */
  long idleSince;

  Connection(Address address) throws IOException {
    this.address = address;
    this.channel = SocketChannel.open();
  }

  void connect(InetAddress host, SSLContext tls, int timeoutMillis) throws IOException {
    Socket socket = channel.socket();
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(timeoutMillis);
    socket.connect(new InetSocketAddress(host, address.port()), timeoutMillis);
    if (address.isSecure()) {
      var secured =
          (SSLSocket)
              tls.getSocketFactory().createSocket(socket, address.host(), address.port(), true);
      SSLParameters parameters = secured.getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      secured.setSSLParameters(parameters);
      secured.startHandshake();
      socket = secured;
    }
    http.bind(socket);
  }

  void setReadTimeout(int millis) throws IOException {
    channel.socket().setSoTimeout(millis);
  }

  /**
   * Whether the other end has hung up on this idle connection. A request that was written to such a
   * connection would be in doubt for no reason.
   */
  boolean isStale() {
    try {
      channel.configureBlocking(false);
      int read = channel.read(ByteBuffer.allocate(1));
      channel.configureBlocking(true);
      return read != 0;
    } catch (IOException e) {
      return true;
    }
  }

  /** Never waits, and may be called from any thread. */
  void close() {
    closed.complete(null);
    try {
      channel.close();
    } catch (IOException e) {
      // The socket is released even so, and nobody can do more about it.
    }
  }
}
