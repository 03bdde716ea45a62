package io.cellfleet.cli;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.cellfleet.cli.operator.AdminClient;
import io.cellfleet.core.proto.CellRequest;
import io.cellfleet.core.proto.CellResponse;
import io.cellfleet.core.proto.RestoreBatch;
import io.cellfleet.core.proto.RestoreBatchResponse;
import io.cellfleet.core.proto.RestorePhase;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import tools.jackson.databind.json.JsonMapper;

/** A proxy before a fleet's admin API, which lets a test drop, delay or repeat each request. */
final class AdminProxy implements AutoCloseable {
  interface Handler {
    StubServer.Response handleRequest(Request request) throws IOException;
  }

  /** A request that can be forwarded at any time, also after the proxy is closed. */
  record Request(String method, URI url, ByteString body) {
    boolean isBatch() {
      return method.equals("POST");
    }

    boolean hasCommand() {
      return listCellRequests().stream().anyMatch(CellRequest::getCommand);
    }

    boolean hasStep(RestorePhase phase) {
      return listCellRequests().stream()
          .anyMatch(
              request -> request.hasRestoreStep() && request.getRestoreStep().getPhase() == phase);
    }

    private List<CellRequest> listCellRequests() {
      try {
        return isBatch() ? RestoreBatch.parseFrom(body).getRequestsList() : List.of();
      } catch (InvalidProtocolBufferException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    StubServer.Response forwardRequest() {
      try (HttpClient http = HttpClient.newHttpClient()) {
        HttpRequest request =
            HttpRequest.newBuilder(url)
                .version(HttpClient.Version.HTTP_1_1)
                .method(method, BodyPublishers.ofByteArray(body.toByteArray()))
                .build();
        HttpResponse<String> response = http.sendAsync(request, BodyHandlers.ofString()).join();
        return new StubServer.Response(response.statusCode(), response.body());
      }
    }

    /** Forwards a batch, and returns the response to its first request. */
    CellResponse forwardBatch() {
      return AdminClient.parseMessage(
              JsonMapper.shared().readTree(forwardRequest().body()).required("responses"),
              RestoreBatchResponse.parser())
          .getResponses(0);
    }
  }

  private final StubServer server = new StubServer();

  AdminProxy(NotebookFleet fleet, Handler handler) throws IOException {
    String adminUrl = fleet.getEnvironment().get("CELLFLEET_ADMIN");
    server.addRoute(
        "/",
        exchange ->
            handler.handleRequest(
                new Request(
                    exchange.getRequestMethod(),
                    URI.create(adminUrl + exchange.getRequestURI()),
                    ByteString.readFrom(exchange.getRequestBody()))));
  }

  String getAdminFlag() {
    return "--admin=" + server.getAddress();
  }

  @Override
  public void close() {
    server.close();
  }
}
