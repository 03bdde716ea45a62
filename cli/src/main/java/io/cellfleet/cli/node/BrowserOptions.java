package io.cellfleet.cli.node;

import io.cellfleet.server.http.BrowserApi;
import io.cellfleet.server.http.CorsPolicy;
import io.cellfleet.server.token.TokenClaims;
import io.cellfleet.server.token.TokenVerifier;
import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The flags for subscriptions, scoped tokens and CORS. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BrowserOptions extends OptionGroup {
  @Option(
      names = "--max-subscriptions",
      paramLabel = "COUNT",
      defaultValue = "" + BrowserApi.Settings.DEFAULT_MAX_SUBSCRIPTIONS,
      description = "The most event streams that clients may have open on this node.")
  int maxSubscriptions;

  @Option(
      names = "--jwks-file",
      paramLabel = "FILE",
      description =
          "A JSON Web Key Set with the public keys that sign scoped tokens. Reloaded when it changes.")
  @Nullable Path jwksFile;

  @Option(
      names = "--jwt-issuer",
      paramLabel = "NAME",
      defaultValue = TokenClaims.DEFAULT_ISSUER,
      description = "The claim iss that a scoped token must have.")
  String issuer;

  @Option(
      names = "--jwt-audience",
      paramLabel = "NAME",
      defaultValue = TokenClaims.DEFAULT_AUDIENCE,
      description = "The claim aud that a scoped token must have.")
  String audience;

  @Option(
      names = "--cors-origins",
      paramLabel = "URL",
      split = ",",
      showDefaultValue = Visibility.NEVER,
      description = "The origins whose pages may call the cell API, such as https://shop.example.")
  List<String> corsOrigins = new ArrayList<>();

  BrowserApi.Settings loadSettings() throws IOException {
    checkOption(
        maxSubscriptions >= 0, "--max-subscriptions is %s, expected 0 or more", maxSubscriptions);
    var cors = new CorsPolicy(corsOrigins);
    return new BrowserApi.Settings(
        jwksFile == null
            ? null
            : new TokenVerifier(jwksFile, issuer, audience, InstantSource.system()),
        cors,
        maxSubscriptions);
  }
}
