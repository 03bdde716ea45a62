package io.cellfleet.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.cellfleet.api.Principal;
import io.cellfleet.server.token.TokenClaims;
import io.cellfleet.server.token.TokenVerifier;
import io.cellfleet.server.token.Verification;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.InstantSource;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TokenCommandTest {
  @TempDir Path directory;

  @Test
  void createsKeyOnceAndSignsTokensThatNodeAccepts() throws IOException {
    CommandResult first = runCommand("--grant=cart/a/b/addItem,listItems", "--attribute=shop=m7");
    CommandResult second = runCommand("--grant-prefix=inventory/m7:/getStock");

    assertThat(first.stderr()).contains("--jwks-file " + directory.resolve("jwks.json"));
    assertThat(second.stderr()).isEmpty();
    assertThat(Files.getPosixFilePermissions(directory.resolve("private-key.json")))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    TokenClaims claims = verifyToken(first);
    assertThat(claims.principal()).isEqualTo(new Principal("alice", Map.of("shop", "m7")));
    assertThat(claims.permitsCall("cart", "a/b", "listItems")).isTrue();
    assertThat(claims.permitsCall("cart", "a/bc", "listItems")).isFalse();
    assertThat(verifyToken(second).permitsCall("inventory", "m7:tea", "getStock")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "--grant=cart/alice, TYPE/ID/METHODS",
    "--grant=cart/alice/*, method's name",
    "--grant-prefix=cart/m7/addItem, punctuation",
    "--lifetime=2h, 1 s to 1 h",
    "--attribute=a=b, at least one --grant"
  })
  void refusesInvalidFlagBeforeItCreatesKey(String flag, String expectedMessage) {
    CommandResult result = runCommand(flag);

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains(expectedMessage);
    assertThat(directory).isEmptyDirectory();
  }

  private CommandResult runCommand(String... flags) {
    String[] common = {"token", "--subject=alice", "--key-dir=" + directory};
    return CommandResult.runCommand(ObjectArrays.concat(common, flags, String.class));
  }

  private TokenClaims verifyToken(CommandResult result) throws IOException {
    try (var verifier =
        new TokenVerifier(
            directory.resolve("jwks.json"),
            TokenClaims.DEFAULT_ISSUER,
            TokenClaims.DEFAULT_AUDIENCE,
            InstantSource.system())) {
      return ((Verification.Valid)
              verifier
                  .verifyToken(
                      result.stdout().strip(),
                      InetAddress.getLoopbackAddress(),
                      /* forwardedClient= */ null)
                  .join())
          .claims();
    }
  }
}
