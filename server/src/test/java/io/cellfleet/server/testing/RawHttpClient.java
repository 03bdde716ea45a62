package io.cellfleet.server.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.time.Duration;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One HTTP connection that sends exactly the given bytes, and never retries or reconnects. */
public final class RawHttpClient implements AutoCloseable {
  public static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  /** A response. Header names are case-insensitive. */
  public record Response(int status, Map<String, String> headers, String body) {
    public JsonNode parseJson() {
      return JsonMapper.shared().readTree(body);
    }
  }

  private final Socket socket;
  private final InputStream input;

  public RawHttpClient(InetSocketAddress address) throws IOException {
    this(address, new Socket());
  }

  /** Connects {@code socket}, which may be a TLS socket. */
  public RawHttpClient(InetSocketAddress address, Socket socket) throws IOException {
    this.socket = socket;
    socket.connect(address);
    socket.setSoTimeout(45_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Sends one request on a new connection. */
  public static Response fetchResponse(
      InetSocketAddress address, String methodAndTarget, String body, String... headers)
      throws IOException {
    try (var client = new RawHttpClient(address)) {
      return client.sendRequest(methodAndTarget, body, headers).readResponse();
    }
  }

  public RawHttpClient sendRequest(String methodAndTarget, String body, String... headers)
      throws IOException {
    var text = new StringBuilder(methodAndTarget + " HTTP/1.1\r\nHost: localhost\r\n");
    for (String header : headers) {
      text.append(header).append("\r\n");
    }
    return sendText(text + "Content-Length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body);
  }

  public RawHttpClient sendText(String text) throws IOException {
    return sendBytes(text.getBytes(UTF_8));
  }

  public RawHttpClient sendBytes(byte[] bytes) throws IOException {
    socket.getOutputStream().write(bytes);
    return this;
  }

  public void setReadTimeout(Duration timeout) throws IOException {
    socket.setSoTimeout(Math.toIntExact(timeout.toMillis()));
  }

  public void shutdownOutput() throws IOException {
    socket.shutdownOutput();
  }

  public Response readResponse() throws IOException {
    int status = Integer.parseInt(readLine().substring(9, 12));
    Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      String[] nameAndValue = line.split(": ", 2);
      headers.put(nameAndValue[0], nameAndValue[1]);
    }
    int length = Integer.parseInt(headers.getOrDefault("Content-Length", "0"));
    return new Response(status, headers, new String(input.readNBytes(length), UTF_8));
  }

  /** Returns the lines of the next server-sent event. A lone {@code retry} field is no event. */
  public String readEvent() throws IOException {
    String block = readEventBlock();
    return block.matches("retry: \\d+") ? readEvent() : block;
  }

  /** Returns the lines up to the next empty one. */
  public String readEventBlock() throws IOException {
    var lines = new StringJoiner("\n");
    for (String line = readLine(); !line.isEmpty(); line = readLine()) {
      lines.add(line);
    }
    return lines.toString();
  }

  public boolean hasUnreadInput() throws IOException {
    return input.available() > 0;
  }

  /** Waits for input, and returns whether the server closed the connection without sending any. */
  public boolean isClosedByServer() throws IOException {
    try {
      return input.read() < 0;
    } catch (SocketException reset) {
      return true;
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  private String readLine() throws IOException {
    var line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("Connection closed after '" + line + "'");
      }
      line.append((char) next);
    }
    return line.toString().strip();
  }
}
