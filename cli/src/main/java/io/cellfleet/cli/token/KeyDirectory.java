package io.cellfleet.cli.token;

import io.cellfleet.cli.CommandException;
import io.cellfleet.server.token.TokenSigner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.text.ParseException;

/** A directory with a private signing key, and the key set with which nodes verify its tokens. */
public record KeyDirectory(Path directory) {
  public Path getPrivateKeyFile() {
    return directory.resolve("private-key.json");
  }

  public Path getKeySetFile() {
    return directory.resolve("jwks.json");
  }

  /**
   * Creates each file that is missing. An existing key set may list further keys, so it is kept.
   */
  public TokenSigner loadOrCreateKey() throws IOException {
    if (!Files.exists(getPrivateKeyFile())) {
      if (Files.exists(getKeySetFile())) {
        throw new CommandException(
            "%s exists without %s, so it would not accept a new key; choose another directory"
                .formatted(getKeySetFile(), getPrivateKeyFile()));
      }
      Files.createDirectories(directory);
      Files.createFile(
          getPrivateKeyFile(),
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
      Files.writeString(getPrivateKeyFile(), TokenSigner.generateKey().formatPrivateKey());
    }
    TokenSigner signer;
    try {
      signer = TokenSigner.parsePrivateKey(Files.readString(getPrivateKeyFile()));
    } catch (ParseException e) {
      throw new CommandException(
          "cannot parse %s as a JSON Web Key: %s".formatted(getPrivateKeyFile(), e.getMessage()),
          e);
    }
    if (!Files.exists(getKeySetFile())) {
      Files.writeString(getKeySetFile(), signer.formatPublicKeySet());
    }
    return signer;
  }
}
