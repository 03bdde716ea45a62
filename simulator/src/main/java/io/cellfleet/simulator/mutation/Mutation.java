package io.cellfleet.simulator.mutation;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.cellfleet.simulator.environment.Choice;
import io.cellfleet.simulator.fleet.Scenario;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The edits that remove one safety rule from the core. {@code simulator/mutations.txt} describes
 * the format.
 *
 * @param invariant an invariant that counts as a detection, besides those on data
 */
record Mutation(
    String name,
    Scenario.Mode mode,
    Optional<String> invariant,
    List<Choice> focus,
    List<Edit> edits) {
  private static final String SOURCE_DIRECTORY = "core/src/main/java/io/cellfleet/core";
  private static final Pattern EDIT = Pattern.compile("\n@ (\\S+)\n- (.+)\n\\+(.*)");
  private static final Pattern DEFINITION =
      Pattern.compile("(\\S+) (\\w+)(?: (\\w+))?(?:\n! (.+))?((?:" + EDIT.pattern() + ")+)");

  /** Replaces the only occurrence of {@code search}, ignoring whitespace. */
  record Edit(String className, String search, String replacement) {
    String applyTo(String source) {
      Matcher matcher =
          Pattern.compile(
                  search
                      .replace(" ", "")
                      .chars()
                      .mapToObj(character -> Pattern.quote(Character.toString(character)))
                      .collect(Collectors.joining("\\s*")))
              .matcher(source);
      long matchCount = matcher.results().count();
      checkArgument(
          matchCount == 1,
          "simulator/mutations.txt: search text '%s' has %s matches in %s, expected 1",
          search,
          matchCount,
          className);
      return matcher.replaceFirst(Matcher.quoteReplacement(replacement));
    }
  }

  static List<Mutation> readDefinitions(Path repository) throws IOException {
    String text =
        Files.readString(repository.resolve("simulator/mutations.txt"))
            .replaceAll("(?m)^#.*\n", "");
    var mutations = new ArrayList<Mutation>();
    for (String paragraph : Splitter.on("\n\n").trimResults().omitEmptyStrings().split(text)) {
      Matcher definition = DEFINITION.matcher(paragraph);
      checkArgument(definition.matches(), "simulator/mutations.txt: cannot parse:\n%s", paragraph);
      mutations.add(
          new Mutation(
              definition.group(1),
              Scenario.Mode.valueOf(definition.group(2).toUpperCase(Locale.ROOT)),
              Optional.ofNullable(definition.group(3)),
              Stream.ofNullable(definition.group(4))
                  .flatMap(Splitter.on(' ')::splitToStream)
                  .map(Choice::valueOf)
                  .toList(),
              EDIT.matcher(definition.group(5))
                  .results()
                  .map(edit -> new Edit(edit.group(1), edit.group(2), edit.group(3)))
                  .toList()));
    }
    return mutations;
  }

  /**
   * Writes the edited classes, compiled against this JVM's class path, to {@code outputDirectory}.
   */
  void compileInto(Path repository, Path outputDirectory) throws IOException {
    Map<String, Path> copies = new LinkedHashMap<>();
    for (Edit edit : edits) {
      Path original = repository.resolve(SOURCE_DIRECTORY, edit.className() + ".java");
      Path copy = outputDirectory.resolve(original.getFileName());
      String source = Files.readString(copies.getOrDefault(edit.className(), original));
      Files.writeString(copy, edit.applyTo(source));
      copies.put(edit.className(), copy);
    }
    var arguments =
        new ArrayList<>(List.of("-proc:none", "-nowarn", "-d", outputDirectory.toString()));
    arguments.addAll(List.of("-cp", System.getProperty("java.class.path")));
    copies.values().forEach(copy -> arguments.add(copy.toString()));
    var diagnostics = new StringWriter();
    var output = new PrintWriter(diagnostics);
    int exitCode =
        ToolProvider.findFirst("javac")
            .orElseThrow()
            .run(output, output, arguments.toArray(String[]::new));
    checkArgument(exitCode == 0, "Mutation %s does not compile:\n%s", name, diagnostics);
  }
}
