package io.cellfleet.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Keeps the definitions of {@code simulator/mutate} consistent with the core, without any seed. */
class MutationTest {
  private static final Path REPOSITORY = Path.of("..");

  static List<Mutation> readMutations() throws IOException {
    return Mutation.readDefinitions(REPOSITORY);
  }

  @ParameterizedTest
  @MethodSource("readMutations")
  void matchesCoreAndCompiles(Mutation mutation, @TempDir Path outputDirectory) throws IOException {
    mutation.compileInto(REPOSITORY, outputDirectory);
    assertThat(outputDirectory).isDirectoryRecursivelyContaining("glob:**.class");
  }

  @Test
  void requiresExactlyOneMatchIgnoringWhitespace() {
    var edit = new Mutation.Edit("Example", "a.b(c, d)", "e");
    assertThat(edit.applyTo("x = a\n  .b(\n c,d);")).isEqualTo("x = e;");
    assertThatThrownBy(() -> edit.applyTo("a.b(c)")).hasMessageContaining("0 matches");
    assertThatThrownBy(() -> edit.applyTo("a.b(c, d) + a.b(c, d)"))
        .hasMessageContaining("2 matches");
  }
}
