package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An HTTP/1.1 proxy on loopback that applies a {@link Fault} to each request. It works on sockets,
 * so that it can reset connections and passes each request unchanged. Thread-safe.
 */
final class FaultyProxy implements AutoCloseable {
  /** A request or response, with one character for each byte. */
  record Message(String head, String body) {
    /** Returns an empty string if the header is absent. */
    String getHeader(String name) {
      Matcher matcher = Pattern.compile("(?im)^" + name + ": *(.*)$").matcher(head);
      return matcher.find() ? matcher.group(1) : "";
    }

    static Message createResponse(int status, String headerLines, String body) {
      return new Message(
          "HTTP/1.1 %d Fault\r\n%sContent-Length: %d\r\n\r\n"
              .formatted(status, headerLines, body.length()),
          body);
    }
  }

  /** Handles one request in place of a correct proxy. */
  interface Fault {
    Fault NONE = exchange -> exchange.sendResponse(exchange.forwardRequest());

    void handleRequest(Exchange exchange) throws IOException;
  }

  /** One request, and what a fault can do with it. */
  final class Exchange {
    final Message request;
    final long arrivalNanos = System.nanoTime();
    private final Socket clientSocket;

    private Exchange(Message request, Socket clientSocket) {
      this.request = request;
      this.clientSocket = clientSocket;
    }

    Message forwardRequest() throws IOException {
      try (var nodeSocket = new Socket(InetAddress.getLoopbackAddress(), nodePort)) {
        writeMessage(nodeSocket, request);
        return readMessage(new BufferedInputStream(nodeSocket.getInputStream()));
      }
    }

    /** Passes on the node's event stream, and runs {@code eventListener} after each event. */
    void forwardEvents(Fault eventListener) throws IOException {
      try (var nodeSocket = new Socket(InetAddress.getLoopbackAddress(), nodePort)) {
        writeMessage(nodeSocket, request);
        var input = new BufferedInputStream(nodeSocket.getInputStream());
        sendResponse(readMessage(input));
        for (int previous = 0, next; (next = input.read()) >= 0; previous = next) {
          clientSocket.getOutputStream().write(next);
          if (previous == '\n' && next == '\n') {
            eventListener.handleRequest(this);
          }
        }
      }
      closeConnection();
    }

    void sendResponse(Message response) throws IOException {
      writeMessage(clientSocket, response);
    }

    void closeConnection() throws IOException {
      clientSocket.close();
    }

    void resetConnection() throws IOException {
      clientSocket.setSoLinger(true, 0);
      clientSocket.close();
    }
  }

  private static final Pattern METHOD_CALL = Pattern.compile("\\S+ /v1/cells/\\S+/");

  /** The faults of the next calls of cell methods. */
  final Queue<Fault> nextFaults = new ConcurrentLinkedQueue<>();

  /** The calls of cell methods, in the order of their arrival. */
  final List<Exchange> attempts = new CopyOnWriteArrayList<>();

  /** Applies while {@link #nextFaults} is empty. */
  volatile Fault defaultFault = Fault.NONE;

  /** Applies to all other requests, such as those for the routes. */
  volatile Fault routesFault = Fault.NONE;

  private final int nodePort;
  private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  FaultyProxy(int nodePort) throws IOException {
    this.nodePort = nodePort;
    var _ = executor.submit(this::acceptConnections);
  }

  String getUrl() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  void stopListening() throws IOException {
    listener.close();
  }

  /** Interrupting a virtual thread closes the socket on which it waits. */
  @Override
  public void close() throws IOException {
    listener.close();
    executor.shutdownNow();
    executor.close();
  }

  private Void acceptConnections() throws IOException {
    while (true) {
      Socket socket = listener.accept();
      var _ = executor.submit(() -> serveConnection(socket));
    }
  }

  /** Ends with an exception when either side closes the connection. */
  private Void serveConnection(Socket socket) throws IOException {
    try (socket) {
      var input = new BufferedInputStream(socket.getInputStream());
      while (true) {
        var exchange = new Exchange(readMessage(input), socket);
        Fault fault = routesFault;
        if (METHOD_CALL.matcher(exchange.request.head()).lookingAt()) {
          attempts.add(exchange);
          fault = nextFaults.poll();
        }
        (fault == null ? defaultFault : fault).handleRequest(exchange);
      }
    }
  }

  private static Message readMessage(InputStream input) throws IOException {
    var head = new StringBuilder();
    while (head.indexOf("\r\n\r\n", head.length() - 4) < 0) {
      int nextByte = input.read();
      if (nextByte < 0) {
        throw new EOFException("The connection closed after: " + head);
      }
      head.append((char) nextByte);
    }
    String length = new Message(head.toString(), "").getHeader("Content-Length");
    byte[] body = input.readNBytes(length.isEmpty() ? 0 : Integer.parseInt(length));
    return new Message(head.toString(), new String(body, ISO_8859_1));
  }

  private static void writeMessage(Socket socket, Message message) throws IOException {
    socket.getOutputStream().write((message.head() + message.body()).getBytes(ISO_8859_1));
  }
}
