package io.cellfleet.cli;

import static io.cellfleet.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.cellfleet.cli.main.Main;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  static Set<String> getCommandNames() {
    return Main.createCommandLine(Map.of()).getSubcommands().keySet();
  }

  @ParameterizedTest
  @MethodSource("getCommandNames")
  void helpRevealsNoTokenFromEnvironment(String commandName) {
    Map<String, String> environment =
        Map.of("CELLFLEET_ADMIN_TOKEN", "token-value", "CELLFLEET_API_TOKEN", "token-value");

    CommandResult result = runCommand(environment, "help", commandName);

    assertThat(result.exitCode()).isZero();
    assertThat(result.stdout())
        .contains("cellfleet " + commandName)
        .contains("-h, --help")
        .doesNotContain("token-value", "${", "%%");
  }

  @Test
  void suggestsCommandForMisspelledName() {
    CommandResult result = runCommand("statsu");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains("'statsu'", "cellfleet status");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          dev,--nodes=1,--app-confg,key=SECRET           | Unknown option: '--app-confg'
          dev,--nodes=1,--app-confg=key=SECRET           | Unknown option: '--app-confg=...'
          dev,--nodes=1,--app-config key=SECRET          | Unknown option: '--app-config ...'
          dev,--nodes=1,--app-config,key=,SECRET         | Argument 5 is unexpected
          dev,--nodes=1,--zone,--app-config=k=SECRET     | --zone
          dev,--port,--app-confg=key=SECRET              | --port
          status,--admin-tokn,-SECRET                    | Unknown option: '--admin-tokn'
          status,--admin-tokenSECRET                     | Argument 2 is unexpected
          status,--admin-token=SECRET,--admin-token=SECRET | --admin-token
          --admin-token,SECRET,status                    | Unknown option: '--admin-token'
          statsu,--admin-token,SECRET                    | Unknown command: 'statsu'
          """)
  void usageErrorOmitsValueOfOtherOption(String arguments, String expectedText) {
    CommandResult result = runCommand(arguments.split(",", -1));

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).contains(expectedText).doesNotContain("SECRET");
  }

  @Test
  void invalidEnvironmentValueIsOneLineThatNamesVariable() {
    CommandResult result = runCommand(Map.of("CELLFLEET_PORT", "tcp://service:80"), "dev");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).hasLineCount(1).contains("CELLFLEET_PORT", "tcp://service:80");
  }

  @ParameterizedTest
  @ValueSource(strings = {"${UNSET_STAGE}", "${user.name}", "${PATH}"})
  void refusesUnexpandedVariableInEnvironmentValue(String reference) {
    CommandResult result = runCommand(Map.of("CELLFLEET_BUCKET", reference), "export");

    assertThat(result.exitCode()).isEqualTo(2);
    assertThat(result.stderr()).hasLineCount(1).contains("CELLFLEET_BUCKET contains " + reference);
  }

  @Test
  void ignoresUnexpandedVariableIfFlagOverridesIt() {
    CommandResult result =
        runCommand(Map.of("CELLFLEET_BUCKET", "${STAGE}"), "export", "--bucket", "ftp://shop");

    assertThat(result.stderr()).contains("ftp://shop").doesNotContain("STAGE");
  }

  @ParameterizedTest
  @ValueSource(strings = {"secret${PATH}", "secret$$1", "secret$${1}$"})
  void sendsTokenFromEnvironmentLiterally(String token) throws IOException {
    Set<String> headers = ConcurrentHashMap.newKeySet();
    try (var server = new StubServer()) {
      server.addRoute(
          "/",
          exchange -> {
            headers.add(exchange.getRequestHeaders().getFirst("Authorization"));
            return new StubServer.Response(401, "");
          });

      runCommand(Map.of("CELLFLEET_ADMIN_TOKEN", token), "status", "--admin", server.getAddress());
    }

    assertThat(headers).containsExactly("Bearer " + token);
  }

  @Test
  void describesEachCauseOnceOnOneLine() {
    Exception failure =
        new CompletionException(
            new IOException("cannot load\n  the app", new NoSuchFileException("app.jar")));

    assertThat(ErrorReporter.describeFailure(failure))
        .isEqualTo("cannot load the app: NoSuchFileException: app.jar");
  }
}
