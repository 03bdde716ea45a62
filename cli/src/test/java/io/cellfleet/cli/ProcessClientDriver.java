package io.cellfleet.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import tools.jackson.core.json.JsonWriteFeature;

/** Exchanges one line of JSON for each call with a driver under {@code clients/}. */
final class ProcessClientDriver implements ClientDriver, AutoCloseable {
  private final Path errorFile;
  private final Process process;

  ProcessClientDriver(Path workingDirectory, String... command) throws IOException {
    errorFile = Files.createTempFile(workingDirectory, "driver", ".log");
    process =
        new ProcessBuilder(command)
            .directory(workingDirectory.toFile())
            .redirectError(errorFile.toFile())
            .start();
  }

  @Override
  public Outcome invokeMethod(Invocation invocation) throws IOException {
    // Only an escape sequence can carry an unpaired surrogate.
    Writer input = process.outputWriter(US_ASCII);
    input.write(
        MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII).writeValueAsString(invocation));
    input.write('\n');
    input.flush();
    String line = process.inputReader(UTF_8).readLine();
    if (line == null) {
      throw new IOException("The driver has exited: " + Files.readString(errorFile));
    }
    return new Outcome(MAPPER.readTree(line));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
