package io.cellfleet.cli;

import io.cellfleet.cli.FaultyProxy.Exchange;
import io.cellfleet.cli.FaultyProxy.Fault;
import io.cellfleet.cli.FaultyProxy.Message;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import tools.jackson.databind.node.ObjectNode;

/** The faults of {@link FaultyProxy}. */
final class ProxyFaults {
  static final Fault RESET = Exchange::resetConnection;

  /** Sends no response. A test can deliver the request later. */
  static final Fault HOLD = _ -> {};

  static final Fault REPEAT = forwardFirst(Fault.NONE);

  static final Fault TRUNCATE =
      exchange -> {
        Message response = exchange.forwardRequest();
        exchange.sendResponse(
            new Message(
                response.head(), response.body().substring(0, response.body().length() / 2)));
        exchange.closeConnection();
      };

  private ProxyFaults() {}

  /** Returns the faults that hide the node's answer, and after which every client retries. */
  static Map<String, Fault> listRetryableFaults() {
    var faults = new LinkedHashMap<String, Fault>();
    faults.put("reset", forwardFirst(RESET));
    faults.put("close", forwardFirst(Exchange::closeConnection));
    faults.put("truncated response", TRUNCATE);
    for (int status : new int[] {200, 429, 502, 503, 504}) {
      faults.put("page " + status, forwardFirst(sendPage(status, "")));
    }
    faults.put("refusal of the proxy's repeat", forwardFirst(sendProblem(503, "node_stopping")));
    return faults;
  }

  /** Returns the faults that hide the node's answer, and end a call. */
  static Map<String, Fault> listFinalFaults() {
    var faults = new LinkedHashMap<String, Fault>();
    for (int status : new int[] {400, 403, 404, 408, 409, 410, 412, 413, 500}) {
      faults.put("page " + status, forwardFirst(sendPage(status, "")));
    }
    faults.put("redirect", forwardFirst(sendPage(302, "Location: /v1/ping\r\n")));
    faults.put("failure of the proxy's repeat", forwardFirst(sendProblem(500, "cell_quarantined")));
    return faults;
  }

  /** Forwards the request, discards the response, and goes on with {@code fault}. */
  static Fault forwardFirst(Fault fault) {
    return exchange -> {
      exchange.forwardRequest();
      fault.handleRequest(exchange);
    };
  }

  static Fault sendPage(int status, String headerLines) {
    return exchange ->
        exchange.sendResponse(
            Message.createResponse(
                status, "Content-Type: text/html\r\n" + headerLines, "<h1>Proxy</h1>"));
  }

  /** Answers as a node does that has not recorded the outcome. */
  static Fault sendProblem(int status, String code) {
    String body = formatProblem(status, code).toString();
    return exchange -> exchange.sendResponse(Message.createResponse(status, "", body));
  }

  /** Answers as a node does once the response has expired, for which a real one takes minutes. */
  static Fault sendExpiredOutcome(boolean applied) {
    String body = formatProblem(410, "outcome_expired").put("applied", applied).toString();
    return exchange ->
        exchange.sendResponse(Message.createResponse(410, "Cell-Outcome-Recorded: true\r\n", body));
  }

  /** Sends {@code text} as an event stream, and closes the connection. */
  static Fault sendEvents(String text) {
    return exchange -> {
      exchange.sendResponse(
          new Message(
              "HTTP/1.1 200 OK\r\nContent-Type: text/event-stream\r\nConnection: close\r\n\r\n",
              text));
      exchange.closeConnection();
    };
  }

  static String formatProblemEvent(int status, String code, long retryMs) {
    return "event: problem\nretry: %d\ndata: %s\n\n"
        .formatted(retryMs, formatProblem(status, code));
  }

  static Fault editRoutes(Consumer<ObjectNode> editor) {
    return exchange -> {
      var routes = (ObjectNode) ClientDriver.MAPPER.readTree(exchange.forwardRequest().body());
      editor.accept(routes);
      exchange.sendResponse(Message.createResponse(200, "", routes.toString()));
    };
  }

  private static ObjectNode formatProblem(int status, String code) {
    return ClientDriver.MAPPER
        .createObjectNode()
        .put("status", status)
        .put("code", code)
        .put("detail", "Injected by the proxy")
        .put("retryable", status == 503);
  }
}
