package io.cellfleet.cli.inspection;

import io.cellfleet.cli.CommandException;
import io.cellfleet.cli.operator.Output;
import io.cellfleet.core.storage.fleet.FleetIdStore;
import io.cellfleet.core.storage.fleet.FleetIdStore.StoredId;
import io.cellfleet.core.storage.fleet.FleetTokens;
import io.cellfleet.core.storage.settings.OriginStore;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = {
      "Gives a bucket's prefix a fleet id, unless it has one, and prints new tokens with that id.",
      "A node with such a token refuses to start on any other prefix, or on a copy. On a copy, init replaces the original's id, which makes it a separate fleet. Safe beside a running fleet."
    })
public final class InitCommand implements Runnable {
  /** The output of {@code --json}. {@code tokens} maps each environment variable to its value. */
  record InitResult(String fleetId, Map<String, String> tokens) {}

  @Spec private CommandSpec spec;
  @Mixin private BucketOptions bucket;

  @Option(
      names = "--fleet-id",
      paramLabel = "ID",
      description =
          "Gives a backup or another copy the id of the fleet that it replaces, so that this fleet's tokens (cf_ID_...) stay valid. Prints no tokens.")
  private @Nullable String adoptedId;

  @Mixin private Output output;

  private final SecureRandom random = new SecureRandom();

  @Override
  public void run() {
    // The value is not printed, because it may be a whole token.
    if (adoptedId != null && !FleetTokens.ID_FORMAT.matcher(adoptedId).matches()) {
      throw new ParameterException(
          spec.commandLine(),
          "--fleet-id is invalid, expected the 16 hexadecimal digits that follow cf_ in a token");
    }
    try (BucketConnection connection = bucket.openConnection()) {
      connection.checkCopyComplete();
      if (adoptedId == null) {
        printTokens(connection);
      } else {
        adoptId(connection, adoptedId);
      }
    }
  }

  private void printTokens(BucketConnection connection) {
    String newId = HexFormat.of().toHexDigits(random.nextLong());
    Optional<String> copiedId =
        FleetIdCheck.findStoredId(connection).filter(StoredId::isCopy).map(StoredId::getId);
    String id = assignId(connection, newId);
    String state =
        !id.equals(newId)
            ? "already has"
            : copiedId.isPresent()
                ? "was a copy of fleet %s, and is now separate with".formatted(copiedId.get())
                : connection.isUninitialized() ? "holds no data yet, and now has" : "now has";
    spec.commandLine()
        .getErr()
        .printf(
            "%s %s fleet id %s. Keep the tokens, which are not stored.%n",
            connection.getLocation(), state, id);
    Map<String, String> tokens = new LinkedHashMap<>();
    FleetTokens.VARIABLES.forEach(name -> tokens.put(name, FleetTokens.generateToken(id, random)));
    output.printResult(
        new InitResult(id, tokens),
        tokens.entrySet().stream()
            .map(token -> token.getKey() + "=" + token.getValue())
            .collect(Collectors.joining("\n")));
  }

  /** On a mistyped prefix, the adopted id would let the fleet's nodes serve empty cells. */
  private void adoptId(BucketConnection connection, String id) {
    if (connection.isUninitialized()) {
      throw new CommandException(
          "%s holds no fleet or backup, which --fleet-id requires; check the prefix in --bucket"
              .formatted(connection.getLocation()));
    }
    String storedId = assignId(connection, id);
    if (!storedId.equals(id)) {
      throw new CommandException(
          "%s already has fleet id %s, expected none or --fleet-id %s"
              .formatted(connection.getLocation(), storedId, id));
    }
    output.printResult(
        new InitResult(id, Map.of()),
        "%s has fleet id %s.".formatted(connection.getLocation(), id));
  }

  private static String assignId(BucketConnection connection, String id) {
    return connection.callBucket(
        (scope, bucket) -> new FleetIdStore(bucket).assignId(id, new OriginStore(scope, bucket)));
  }
}
