package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.ErrorReporter;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/** Checks a node through its cell port. It sends no token. */
public final class PortProbe {
  private final HttpClient httpClient;

  PortProbe(HttpClient httpClient) {
    this.httpClient = httpClient;
  }

  /**
   * Returns why the node is not known to be ready. The node takes the request for a load balancer's
   * health check. A 4xx passes, since that is how a release without this route answers.
   */
  public Optional<String> checkReadiness(String cellUrl, Duration timeout) {
    if (cellUrl.isEmpty()) {
      return Optional.of("the last view of the fleet has no cellUrl for it");
    }
    try {
      int status =
          new AdminClient(httpClient, URI.create(cellUrl), /* token= */ null, timeout)
              .sendRequest("GET", "/readyz", Map.of(), BodyPublishers.noBody())
              .statusCode();
      return status < 500
          ? Optional.empty()
          : Optional.of("%s/readyz has answered %d".formatted(cellUrl, status));
    } catch (CommandException | IllegalArgumentException failure) {
      return Optional.of(ErrorReporter.describeFailure(failure));
    }
  }
}
