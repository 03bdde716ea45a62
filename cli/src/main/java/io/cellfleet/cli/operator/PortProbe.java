package io.cellfleet.cli.operator;

import io.cellfleet.cli.CommandException;
import java.net.URI;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.SSLHandshakeException;

/** Tells whether a node's process runs. It needs no token and no trusted certificate. */
final class PortProbe {
  private PortProbe() {}

  /** Any response counts, also a refusal. Returns false if {@code cellUrl} is empty. */
  static boolean getsResponse(String cellUrl, Duration timeout) {
    try {
      var _ =
          new AdminClient(URI.create(cellUrl), /* token= */ null, timeout)
              .sendRequest("GET", "/v1/ping", Map.of(), BodyPublishers.noBody());
      return true;
    } catch (CommandException | IllegalArgumentException failure) {
      return failure.getCause() instanceof SSLHandshakeException;
    }
  }
}
