package meridian.client.http;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.HttpException;
import org.apache.hc.core5.http.impl.DefaultConnectionReuseStrategy;
import org.apache.hc.core5.http.impl.io.DefaultBHttpClientConnection;
import org.apache.hc.core5.http.io.entity.InputStreamEntity;
import org.apache.hc.core5.http.message.BasicClassicHttpRequest;
import org.apache.hc.core5.http.protocol.HttpCoreContext;

/**
 * One request and its response. One thread sends, reads and closes it, and any thread may abort it.
 * However it ends, closing it leaves its socket either closed or idle in the pool.
 */
public final class Exchange implements AutoCloseable {
  private final ConnectionPool pool;
  private final Address address;
  private int silenceMillis;
  private ClassicHttpResponse response;
  private boolean mayHaveBeenSent;
  private boolean isReusable;

  // These two are shared with threads that abort it.
  private Connection connection;
  private String abortReason;

  Exchange(ConnectionPool pool, Address address) {
    this.pool = pool;
    this.address = address;
  }

  /** Fails any one wait for the other end that lasts this long. By default none is limited. */
  public void limitSilence(Duration limit) {
    silenceMillis = Math.toIntExact(limit.toMillis());
  }

  /** Sends a POST, or a GET if the body is null, and returns the status of its response. */
  public int send(String target, Map<String, String> headers, byte[] body) throws IOException {
    var request =
        new BasicClassicHttpRequest(
            body == null ? "GET" : "POST", null, null, address.path() + target);
    request.addHeader("Host", address.authority());
    headers.forEach(request::addHeader);
    if (body != null) {
      request.addHeader("Content-Type", "application/json");
      request.addHeader("Content-Length", body.length);
      // The JDK keeps, for each thread, a native buffer as large as its largest write.
      request.setEntity(new InputStreamEntity(new ByteArrayInputStream(body), body.length, null));
    }
    DefaultBHttpClientConnection http = connect().http;
    mayHaveBeenSent = true;
    try {
      boolean wasWritten = write(http, request);
      do {
        response = http.receiveResponseHeader();
      } while (response != null && response.getCode() < 200);
      if (response == null) {
        throw new IOException("the connection was closed with no answer");
      }
      http.receiveResponseEntity(response);
      if (!wasWritten) {
        response.setHeader("Connection", "close");
      }
      return response.getCode();
    } catch (HttpException e) {
      throw new IOException("the answer was not HTTP", e);
    }
  }

  /** A server may answer and hang up before it has read a whole request, so a failure is no end. */
  private static boolean write(DefaultBHttpClientConnection http, BasicClassicHttpRequest request)
      throws HttpException {
    try {
      http.sendRequestHeader(request);
      if (request.getEntity() != null) {
        http.sendRequestEntity(request);
      }
      http.flush();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private Connection connect() throws IOException {
    Connection reused = pool.reuse(address);
    Connection taken = reused != null ? reused : pool.create(address);
    synchronized (this) {
      connection = taken;
      if (abortReason != null) {
        throw new IOException(abortReason);
      }
    }
    if (reused == null) {
      pool.connect(taken, silenceMillis);
    } else {
      taken.setReadTimeout(silenceMillis);
    }
    return taken;
  }

  /** False only if no byte of the request has left this process. */
  public boolean mayHaveBeenSent() {
    return mayHaveBeenSent;
  }

  /** A header of the response, or null. */
  public String header(String name) {
    Header header = response.getFirstHeader(name);
    return header == null ? null : header.getValue();
  }

  /** The response's body, as it arrives. Close the exchange, and not the stream. */
  public InputStream body() throws IOException {
    HttpEntity entity = response.getEntity();
    return entity == null ? InputStream.nullInputStream() : entity.getContent();
  }

  /** Reads the whole body, after which the connection can serve another exchange. */
  public byte[] readBody() throws IOException {
    byte[] body = body().readAllBytes();
    isReusable =
        DefaultConnectionReuseStrategy.INSTANCE.keepAlive(null, response, HttpCoreContext.create());
    return body;
  }

  /**
   * Makes whatever the exchange is waiting for fail. After it has been closed, this does nothing.
   */
  public synchronized void abort(String reason) {
    if (abortReason == null) {
      abortReason = reason;
    }
    if (connection != null) {
      pool.discard(connection);
    }
  }

  /** Says why the exchange failed with this exception. */
  public synchronized String explain(IOException failure) {
    return address + ": " + Objects.requireNonNullElseGet(abortReason, failure::toString);
  }

  @Override
  public synchronized void close() {
    if (connection != null && isReusable && abortReason == null) {
      pool.giveBack(connection);
    } else if (connection != null) {
      pool.discard(connection);
    }
    connection = null;
  }
}
