package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.SSLHandshakeException;

/** Checks a node through its cell port. It needs no token and no trusted certificate. */
final class PortProbe {
  enum Result {
    NO_RESPONSE,
    NOT_READY,
    /** Also a process that cannot report readiness, or whose certificate is not trusted. */
    READY
  }

  private final HttpClient httpClient;

  PortProbe(HttpClient httpClient) {
    this.httpClient = httpClient;
  }

  /** Any response counts, also a refusal. Returns false if {@code cellUrl} is empty. */
  boolean getsResponse(String cellUrl, Duration timeout) {
    return sendProbe(cellUrl, "/v1/ping", timeout) != Result.NO_RESPONSE;
  }

  /** The node takes this request for a load balancer's health check. */
  Result checkReadiness(String cellUrl, Duration timeout) {
    return sendProbe(cellUrl, "/readyz", timeout);
  }

  private Result sendProbe(String cellUrl, String path, Duration timeout) {
    try {
      int status =
          new AdminClient(httpClient, URI.create(cellUrl), /* token= */ null, timeout)
              .sendRequest("GET", path, Map.of(), BodyPublishers.noBody())
              .statusCode();
      return status == 503 ? Result.NOT_READY : Result.READY;
    } catch (CommandException | IllegalArgumentException failure) {
      return failure.getCause() instanceof SSLHandshakeException
          ? Result.READY
          : Result.NO_RESPONSE;
    }
  }
}
