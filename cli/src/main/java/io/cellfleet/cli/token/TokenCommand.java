package io.cellfleet.cli.token;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.cellfleet.api.Principal;
import io.cellfleet.server.token.Grant;
import io.cellfleet.server.token.TokenClaims;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "token",
    description = {
      "Prints a scoped token, which lets a browser call only the granted methods.",
      "It first creates a key if --key-dir has none. 'cellfleet dev' accepts the default key."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class TokenCommand implements Callable<Integer> {
  @Spec private CommandSpec command;

  @Option(
      names = "--subject",
      paramLabel = "NAME",
      required = true,
      description = "The user, whom cell code sees as the principal.")
  private String subject;

  @Option(
      names = "--grant",
      paramLabel = "TYPE/ID/METHODS",
      showDefaultValue = Visibility.NEVER,
      description =
          "Permits methods of one cell, such as cart/alice/addItem,listItems. Repeatable.")
  private List<String> grants = new ArrayList<>();

  @Option(
      names = "--grant-prefix",
      paramLabel = "TYPE/PREFIX/METHODS",
      showDefaultValue = Visibility.NEVER,
      description =
          "Permits methods of all cells whose id has the prefix, which is empty or ends in punctuation. Repeatable.")
  private List<String> prefixGrants = new ArrayList<>();

  @Option(
      names = "--attribute",
      paramLabel = "NAME=VALUE",
      showDefaultValue = Visibility.NEVER,
      description = "An attribute of the principal. Repeatable.")
  private Map<String, String> attributes = new LinkedHashMap<>();

  @Option(
      names = "--lifetime",
      paramLabel = "DURATION",
      defaultValue = "15m",
      description = "The time until the token expires, at most 1h.")
  private Duration lifetime;

  @Option(
      names = "--key-dir",
      paramLabel = "DIR",
      description = "The directory of private-key.json, and of jwks.json for a node's --jwks-file.")
  private Path keyDirectory = Path.of(".cellfleet", "dev", "keys");

  @Option(names = "--jwt-issuer", paramLabel = "NAME", description = "As for the nodes.")
  private String issuer = TokenClaims.DEFAULT_ISSUER;

  @Option(names = "--jwt-audience", paramLabel = "NAME", description = "As for the nodes.")
  private String audience = TokenClaims.DEFAULT_AUDIENCE;

  @Override
  public Integer call() throws IOException {
    TokenClaims claims;
    try {
      claims = buildClaims();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(command.commandLine(), e.getMessage(), e);
    }
    var keys = new KeyDirectory(keyDirectory);
    boolean isNewKey = !Files.exists(keys.getPrivateKeyFile());
    command
        .commandLine()
        .getOut()
        .println(keys.loadOrCreateKey().signToken(issuer, audience, claims));
    if (isNewKey) {
      command
          .commandLine()
          .getErr()
          .printf(
              "Created %s. Start the nodes with --jwks-file %s%n",
              keys.getPrivateKeyFile(), keys.getKeySetFile());
    }
    return ExitCode.OK;
  }

  private TokenClaims buildClaims() {
    checkArgument(
        lifetime.toSeconds() > 0 && lifetime.compareTo(TokenClaims.MAX_LIFETIME) <= 0,
        "--lifetime is %s s, expected 1 s to 1 h",
        lifetime.toSeconds());
    List<Grant> parsed = new ArrayList<>();
    grants.forEach(text -> parsed.add(parseGrant(text, /* isPrefix= */ false)));
    prefixGrants.forEach(text -> parsed.add(parseGrant(text, /* isPrefix= */ true)));
    checkArgument(!parsed.isEmpty(), "Expected at least one --grant or --grant-prefix");
    return new TokenClaims(
        new Principal(subject, attributes), parsed, Instant.now().plus(lifetime));
  }

  /** An id may contain slashes, unlike a type or a method. */
  private static Grant parseGrant(String text, boolean isPrefix) {
    int typeEnd = text.indexOf('/');
    int idEnd = text.lastIndexOf('/');
    checkArgument(typeEnd < idEnd, "Expected a grant of the form TYPE/ID/METHODS, got '%s'", text);
    return new Grant(
        text.substring(0, typeEnd),
        text.substring(typeEnd + 1, idEnd),
        isPrefix,
        Splitter.on(',').trimResults().splitToList(text.substring(idEnd + 1)));
  }
}
