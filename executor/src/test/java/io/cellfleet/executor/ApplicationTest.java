package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.Cell;
import io.cellfleet.api.CellContext;
import io.cellfleet.api.Command;
import io.cellfleet.api.Handler;
import io.cellfleet.api.Outcome;
import io.cellfleet.api.Query;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ApplicationTest {
  record Count(int count) {}

  record Untyped(Object payload) {}

  record Nested(Count inner) {}

  @Cell("a")
  record PlainParameter(CellContext context) {
    @Command
    public void setName(String name) {}
  }

  @Cell("a")
  record UnsupportedComponent(CellContext context) {
    @Command
    public void setData(Untyped data) {}
  }

  @Cell("a")
  record NestedQuery(CellContext context) {
    @Query
    public Count getCount(Nested nested) {
      return nested.inner();
    }
  }

  @Cell("a")
  record VoidQuery(CellContext context) {
    @Query
    public void getCount() {}
  }

  @Cell("a")
  record NonPublic(CellContext context) {
    @Command
    void resetCount() {}
  }

  @Cell("a")
  record Overloaded(CellContext context) {
    @Command
    public void setCount() {}

    @Command
    public void setCount(Count count) {}
  }

  @Cell("a")
  record NoMethod(CellContext context) {}

  @Cell("a")
  record HandlerWithResult(CellContext context) {
    @Handler
    public Count expireCount(Count count, Outcome<Count> outcome) {
      return new Count(0);
    }
  }

  @Cell("a")
  record TwoKinds(CellContext context) {
    @Command
    @Handler
    public void resetCount() {}
  }

  @Cell("a")
  record NoContext() {}

  @Cell("a/b")
  record InvalidName(CellContext context) {}

  @Cell("a")
  record StaticState(CellContext context) {
    static int count;
  }

  @Cell("a")
  record InvalidState(CellContext context) {
    InvalidState {
      context.openMap("m", Double.class, Count.class);
    }
  }

  @Cell("a")
  record Valid(CellContext context) {
    @Command
    public void resetCount() {}
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          PlainParameter       | method setName: expected one record parameter
          UnsupportedComponent | method setData: Untyped.payload: unsupported type java.lang.Object
          NestedQuery          | method getCount: query parameter inner
          VoidQuery            | method getCount: expected a record as the return type
          NonPublic            | method resetCount: expected a public instance method
          Overloaded           | method setCount: cell methods cannot be overloaded
          NoMethod             | expected at least one @Command, @Query or @Handler
          HandlerWithResult    | method expireCount: expected void or CommandReply as the return type
          TwoKinds             | method resetCount: expected one of @Command, @Query and @Handler
          NoContext            | expected a constructor
          InvalidName          | invalid name 'a/b'
          StaticState          | static field count is not final
          InvalidState         | unsupported keyType java.lang.Double
          """)
  void namesClassAndCauseOfInvalidCell(String simpleName, String expectedMessage)
      throws ClassNotFoundException {
    Class<?> cellClass = Class.forName(getClass().getName() + "$" + simpleName);
    assertThatThrownBy(() -> Application.fromClasses(List.of(cellClass)))
        .isInstanceOf(ApplicationLoadException.class)
        .hasMessageContainingAll(cellClass.getName(), expectedMessage);
  }

  @Test
  void refusesDuplicateTypeName() {
    assertThatThrownBy(() -> Application.fromClasses(List.of(Valid.class, Valid.class)))
        .hasMessageContaining("'a' is declared by both");
  }

  @Test
  void namesJarThatIsMissingCorruptOrWithoutCells(@TempDir Path directory) throws IOException {
    for (Path jar :
        List.of(
            directory.resolve("missing.jar"),
            Files.writeString(directory.resolve("corrupt.jar"), "text"),
            TestJars.createJar(directory, Count.class.getName()))) {
      assertThatThrownBy(() -> Application.load(List.of(jar)))
          .isInstanceOf(ApplicationLoadException.class)
          .hasMessageContaining(jar.toString());
    }
  }

  @Test
  void loadsClassesOnFirstUseAfterJarsWereOverwritten(@TempDir Path directory) throws IOException {
    Path cells = TestJars.createJar(directory, LibraryCell.class.getName());
    Path library = TestJars.createJar(directory, "com.google.common.base.");
    try (TestHost host =
        new TestHost(Application.load(List.of(cells, library)), ExecutionLimits.DEFAULT)) {
      Files.writeString(cells, "another version");
      Files.writeString(library, "another version");

      assertThat(host.callMethod("library/1/splitWords", "")).isEqualTo("{'words':['a','b']}");
    }
  }

  @Test
  void resolvesLibrariesFromApplicationJarsOnly(@TempDir Path directory) throws IOException {
    Path cells = TestJars.createJar(directory, LibraryCell.class.getName());
    Path library = TestJars.createJar(directory, "com.google.common.base.");
    try (TestHost without =
            new TestHost(Application.load(List.of(cells)), ExecutionLimits.DEFAULT);
        TestHost with =
            new TestHost(Application.load(List.of(cells, library)), ExecutionLimits.DEFAULT)) {
      assertThat(without.callMethod("library/1/splitWords", "")).contains("NoClassDefFoundError");
      assertThat(with.callMethod("library/1/splitWords", "")).isEqualTo("{'words':['a','b']}");
    }
  }
}
