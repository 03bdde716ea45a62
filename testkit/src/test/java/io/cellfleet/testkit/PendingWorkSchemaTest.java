package io.cellfleet.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deploys versions that change what pending alarms, calls, tasks and handlers depend on. */
class PendingWorkSchemaTest {
  private static final String RECORDS =
      """
      record Quote(long cents, String currency) {}
      record Money(BigDecimal amount) {}
      record Cents(long cents) {}
      record Taxed(long cents, String currency, Optional<Long> tax) {}
      void log(Object event) { context.openValue("log", String.class, "").set(event.toString()); }
      """;
  private static final String HANDLER =
      "@Handler public void handle(Text t, Outcome<Quote> o) { log(o); }";
  private static final String CALLEE =
      "@Command public Quote quote(Text t) { return new Quote(1990, \"EUR\"); }";
  private static final String CALL =
      "context.setHandler(context.callCell(\"other\", C::quote, text), C::handle, text)";

  @TempDir private Path directory;
  private final TestFleet fleet = new TestFleet();

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @Command public Money quote(Text t) { return null; } | its outcome lacks amount
          @Command public Cents quote(Text t) { return null; } | that result lacks currency
          @Command public Taxed quote(Text t) { return null; } | its outcome lacks tax
          @Command public void quote(Text t) {} | that result lacks
          @Command public CommandReply<Quote> quote(Text t) { return null; } | now returns a CommandReply
          @Task public static Quote quote(Text t, TaskContext c) { return null; } | has become a task
          @Handler public void quote(Text t, Outcome<Quote> o) {} | c.quote() now takes an outcome
          """)
  void refusesChangedCallee(String callee, String expectedError) throws Exception {
    deployVersion("", HANDLER + CALLEE, CALL);

    assertThatThrownBy(() -> deployVersion("", HANDLER + callee, ""))
        .hasMessageContaining(expectedError)
        .hasMessageContaining("@Replaces(\"c.quote()\")");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @Task public static Quote x(Text t, TaskContext c) { return null; } | @Task public static Money x(Text t, TaskContext c) { return null; } | its outcome lacks amount
          @Task public static Quote x(Text t, TaskContext c) { return null; } | @Handler public Quote x(Text t) { return null; } | is no longer a task
          @Handler public void x(Text t) {} | @Task public static Quote x(Text t, TaskContext c) { return null; } | has become a task
          @Handler public CommandReply<Text> x(Text t, Outcome<Quote> o) { return null; } | @Handler public void x(Text t, Outcome<Quote> o) {} | no longer returns a CommandReply
          @Handler public void x(Text t, Outcome<Quote> o) {} | @Handler public void x(Text t) {} | no longer takes an outcome
          @Handler public void x(Text t) {} | @Handler public Quote x(Text t) { return null; } void y() { context.callCell("", C::x, new Text("")); } | the previous version's result of c.x()
          record R(long net, long gross) {} @Task public static R x(Text t, TaskContext c) { return null; } @Handler public void y(Text t, Outcome<R> o) {} | record R(long gross, long net) {} @Task public static R x(Text t, TaskContext c) { return null; } @Handler public void y(Text t, Outcome<R> o) {} | c.y().@outcome.gross now precedes net
          """)
  void refusesChangedMethod(String before, String after, String expectedError) throws Exception {
    deployVersion("", HANDLER + before, "");

    assertThatThrownBy(() -> deployVersion("", HANDLER + after, ""))
        .hasMessageContaining(expectedError);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          @Command public Quote x(Text t) { return null; } | @Command public CommandReply<Money> x(Text t) { return null; }
          @Command public Quote x(Text t) { context.sendMessage("", C::x, t); return null; } | @Command public Money x(Text t) { return null; }
          @Command public void x(Text t) {} | @Task public static Money x(Text t, TaskContext c) { return null; }
          @Handler public void x(Text t) {} | @Command public void x(Text t) {}
          @Handler public void x(Text t, Outcome<Quote> o) {} | @Handler public CommandReply<Text> x(Text t, Outcome<Quote> o) { return null; }
          """)
  void acceptsChangeThatNoPendingWorkDependsOn(String before, String after) throws Exception {
    CompiledVersion first = deployVersion("", HANDLER + before, "");

    deployVersion("", HANDLER + after, "");

    first.deployTo(fleet);
  }

  @Test
  void acceptsChangedResultUnderNewStoredName() throws Exception {
    CompiledVersion first = deployVersion("", HANDLER + CALLEE, CALL);

    deployVersion(
        "@Replaces(\"c.quote()\")",
        HANDLER + "@Command @StoredAs(\"quote2\") public Money quote(Text t) { return null; }",
        "");

    first.deployTo(fleet);
  }

  @Test
  void keepsResultOfAnotherTypePending() throws Exception {
    deployVersion("", HANDLER + CALLEE, CALL).runCommand(fleet, "");
    deployVersion(
        "@Replaces(\"c.handle().@outcome<c.quote()>\")",
        HANDLER + "@Command public void quote(Text t) {}",
        "");

    assertThatThrownBy(fleet::deliverMessages)
        .hasMessageContaining("The stored result lacks c.handle().@outcome.cents");
  }

  @Test
  void explainsWhyCallWaitsAfterRollback() throws Exception {
    CompiledVersion deferring =
        deployVersion(
            "", HANDLER + "@Command public CommandReply<Quote> quote(Text t) { return null; }", "");
    deployVersion("", HANDLER + CALLEE, CALL).runCommand(fleet, "");
    deferring.deployTo(fleet);

    assertThatThrownBy(fleet::deliverMessages)
        .hasMessageContaining("c.quote is no callee that returns no CommandReply");
  }

  @Test
  void readsResultAfterComponentWasAddedOrAbandoned() throws Exception {
    String template =
        """
        record R(long cents, %s) {}
        @Task public static R charge(Text t, TaskContext c) { return new R(1990, %s); }
        @Handler public void handle(Text t, Outcome<R> o) { %s log(o); }
        """;
    deployVersion(
            "",
            template.formatted("String note", "\"a\"", "context.getConfig(\"absent\");"),
            "context.setHandler(context.scheduleTask(C::charge, text), C::handle, text)")
        .runCommand(fleet, "");
    assertThatThrownBy(fleet::runTasks).hasMessageContaining("absent");

    CompiledVersion second =
        deployVersion(
            "@Replaces(\"c.handle().@outcome.note\")", template.formatted("int fee", "5", ""), "");
    fleet.runTasks();

    assertThat(second.runCommand(fleet, "")).contains("R[cents=1990, fee=0]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          long cents | 1990 | long cents, int fee | 1, 2 | @Replaces({}) | R[cents=1990, fee=0]
          long cents, int fee | 1990, 2 | long cents | 1 | @Replaces("c.handle().@outcome.fee") | R[cents=1990]
          """)
  void givesPreviousVersionsResultToNewHandler(
      String components,
      String values,
      String newComponents,
      String newValues,
      String annotations,
      String expected)
      throws Exception {
    String template =
        """
        record R(%s) {}
        @Command public R charge(Text t) { return new R(%s); }
        @Handler public void handle(Text t, Outcome<R> o) {}
        """;
    String call =
        "if (!input.isEmpty()) context.setHandler(context.callCell(\"other\", C::charge, text), C::%s, text)";
    CompiledVersion first =
        deployVersion("", template.formatted(components, values), call.formatted("handle"));
    CompiledVersion second =
        deployVersion(
            annotations,
            template.formatted(newComponents, newValues)
                + "@Handler public void added(Text t, Outcome<R> o) { log(o); }",
            call.formatted("added"));
    second.runCommand(fleet, "call");
    first.deployTo(fleet);
    assertThatThrownBy(fleet::deliverMessages).hasMessageContaining("c.added");

    second.deployTo(fleet);
    fleet.deliverMessages();

    assertThat(second.runCommand(fleet, "")).contains(expected);
  }

  @Test
  void refusesNewHandlerThatWouldDropWhatOnlyAnotherClassRetains() throws Exception {
    String handler = "@Handler public void handle(Text t, Outcome<Taxed> o) {}";
    deployVersion("", handler + "@Command public Taxed quote(Text t) { return null; }", CALL);

    assertThatThrownBy(() ->
            deployVersion(
                "",
                handler + HANDLER.replace("handle(", "added(") + CALLEE,
                CALL.replace("::handle", "::added")))
        .hasMessageContaining("c.added() may get the previous version's result")
        .hasMessageContaining("its outcome lacks tax");
  }

  @Test
  void recordsThatExistingCommandHasBecomeAlarmTarget() throws Exception {
    String template = "record U(String reason %s) {} @Command public void cancel(U u) {}";
    deployVersion("", template.formatted(""), "");
    deployVersion("", template.formatted(""), formatAlarm("new U(\"\")"));

    assertThatThrownBy(() -> deployVersion("", template.formatted(", UUID id"), ""))
        .hasMessageContaining("Stored values lack c.cancel().id");
  }

  @Test
  void firesAlarmWhoseRemovedComponentIsEmpty() throws Exception {
    String template = "record U(String reason %s) {} @Handler public void cancel(U u) { log(u); }";
    deployVersion("", template.formatted(", UUID id"), "");
    deployVersion(
            "",
            template.formatted(", Optional<UUID> id"),
            formatAlarm("new U(\"late\", Optional.empty())"))
        .runCommand(fleet, "");
    CompiledVersion third =
        deployVersion("@Replaces(\"c.cancel().id\")", template.formatted(""), "");

    fleet.advanceTime(Duration.ofMinutes(1));

    assertThat(third.runCommand(fleet, "")).isEqualTo("U[reason=late]");
  }

  private static String formatAlarm(String argument) {
    return "context.setAlarm(\"a\", context.getCurrentTime().plusSeconds(9), C::cancel, %s)"
        .formatted(argument);
  }

  /** The version's command runs {@code statements}, and returns the last logged event. */
  private CompiledVersion deployVersion(String annotations, String members, String statements)
      throws Exception {
    return CompiledVersion.compileClass(
            directory,
            annotations,
            RECORDS + members,
            statements + "; output = context.openValue(\"log\", String.class, \"\").get()")
        .deployTo(fleet);
  }
}
