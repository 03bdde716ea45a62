package io.cellfleet.testkit;

import static com.google.common.base.Preconditions.checkState;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.BiFunction;
import javax.tools.ToolProvider;

/** A version of the class {@code C} of the cell type "c", with a class loader of its own. */
record CompiledVersion(Class<?> cellClass, BiFunction<TestFleet, String, String> caller) {
  /**
   * Compiles the class in a new directory within {@code directory}.
   *
   * @param statements the body of its command, which can use {@code input} and assign {@code
   *     output}
   */
  @SuppressWarnings("unchecked") // The template declares the type of the caller.
  static CompiledVersion compileClass(
      Path directory, String annotations, String members, String statements)
      throws IOException, ReflectiveOperationException {
    String source =
        """
        import io.cellfleet.api.*; import io.cellfleet.testkit.TestFleet;
        import java.math.*; import java.time.*; import java.util.*; import java.util.function.*;
        %s @Cell("c") public record C(CellContext context) {
          public record Text(String value) {}
          @Command public Text run(Text text) {
            String input = text.value(); Object output = ""; %s; return new Text(output.toString());
          }
          %s
          public static class Caller implements BiFunction<TestFleet, String, String> {
            public String apply(TestFleet fleet, String input) {
              return fleet.getCell(C.class, "id").callMethod(C::run, new Text(input)).value();
            }
          }
        }
        """
            .formatted(annotations, statements, members);
    Path classDirectory = Files.createTempDirectory(directory, "version");
    Path file = Files.writeString(classDirectory.resolve("C.java"), source);
    int exitCode =
        ToolProvider.getSystemJavaCompiler().run(null, null, null, "-proc:none", file.toString());
    checkState(exitCode == 0, "Cannot compile %s", source);
    // A loader of a directory keeps no file open.
    var loader = new URLClassLoader(new URL[] {classDirectory.toUri().toURL()});
    return new CompiledVersion(
        loader.loadClass("C"),
        (BiFunction<TestFleet, String, String>)
            loader.loadClass("C$Caller").getConstructor().newInstance());
  }

  CompiledVersion deployTo(TestFleet fleet) {
    fleet.deployVersion(cellClass);
    return this;
  }

  /** Calls the command on the cell "id", and returns its {@code output}. */
  String runCommand(TestFleet fleet, String input) {
    return caller.apply(fleet, input);
  }
}
