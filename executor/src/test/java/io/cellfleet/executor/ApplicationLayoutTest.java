package io.cellfleet.executor;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cellfleet.api.ElementKey;
import io.cellfleet.api.Range;
import io.cellfleet.api.StoredAs;
import io.cellfleet.core.proto.SchemaMember;
import java.io.IOException;
import java.io.InputStream;
import java.lang.annotation.ElementType;
import java.lang.annotation.Target;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** JARs as build tools and other compilers really produce them. */
class ApplicationLayoutTest {
  private static final String MANIFEST = "META-INF/MANIFEST.MF";
  private static final String WALLET_ENTRY = getEntryName(WalletCell.class);

  @TempDir Path directory;

  @Test
  void loadsJarWithUnusedClassFilesThatCannotBeParsed() throws IOException {
    Map<String, String> entries = readClassFiles("");
    entries.put("library/Malformed.class", "no class file");
    entries.put("library/Future.class", setLaterVersion(readClassFile(WalletCell.Amount.class)));
    entries.put("META-INF/versions/99/" + WALLET_ENTRY, setLaterVersion(entries.get(WALLET_ENTRY)));

    assertThat(loadJar(entries).getTypeNames()).containsExactly("wallet");
  }

  @Test
  void namesEntryOfCellClassForLaterJdk() throws IOException {
    Map<String, String> entries = readClassFiles("");
    entries.put(WALLET_ENTRY, setLaterVersion(entries.get(WALLET_ENTRY)));

    assertThatThrownBy(() -> loadJar(entries)).hasMessageContaining("app.jar!/" + WALLET_ENTRY);
  }

  @Test
  void namesLayoutOfSpringBoot() {
    assertThatThrownBy(() -> loadJar(readClassFiles("BOOT-INF/classes/")))
        .hasMessageContainingAll("Spring Boot", "-Djarmode=tools");
  }

  @Test
  void namesCellClassThatIsNotAtTheRoot() {
    assertThatThrownBy(() -> loadJar(readClassFiles("WEB-INF/classes/")))
        .hasMessageContaining("WEB-INF/classes/" + WALLET_ENTRY + " must be at " + WALLET_ENTRY);
  }

  @Test
  void givesEachClassTheManifestAndLocationOfItsJar() throws Exception {
    Path library =
        writeJar(
            "library.jar",
            Map.of(
                MANIFEST,
                "Implementation-Version: 1.7\n",
                getEntryName(TempDir.class),
                readClassFile(TempDir.class)));
    Map<String, String> entries = readClassFiles("");
    entries.put(MANIFEST, "Implementation-Version: 4.2\nClass-Path: library.jar\n");
    ClassLoader loader = loadJar(entries).getClassLoader("wallet");

    Class<?> cellClass = loader.loadClass(WalletCell.class.getName());
    Class<?> libraryClass = loader.loadClass(TempDir.class.getName());

    assertThat(cellClass.getPackage().getImplementationVersion()).isEqualTo("4.2");
    assertThat(getLocation(cellClass)).isEqualTo(directory.resolve("app.jar"));
    assertThat(libraryClass.getPackage().getImplementationVersion()).isEqualTo("1.7");
    assertThat(getLocation(libraryClass)).isEqualTo(library);
  }

  @Test
  void hashCoversJarsAndClassFilesOnTheClassPath() throws IOException {
    List<Path> jars =
        List.of(writeJar("app.jar", Map.of(MANIFEST, "Class-Path: a.jar classes/\n")));
    writeJar("a.jar", Map.of(MANIFEST, "Class-Path: b.jar absent.jar app.jar\n"));
    writeJar("b.jar", Map.of("rate", "19"));
    Path classes = Files.createDirectory(directory.resolve("classes"));
    String first = ApplicationClassPath.resolveJars(jars).computeHash();

    Files.writeString(classes.resolve("node.log"), "started");
    assertThat(ApplicationClassPath.resolveJars(jars).computeHash()).isEqualTo(first);
    writeJar("b.jar", Map.of("rate", "21"));
    String second = ApplicationClassPath.resolveJars(jars).computeHash();
    Files.writeString(classes.resolve("Tax.class"), "code");
    String third = ApplicationClassPath.resolveJars(jars).computeHash();

    assertThat(List.of(first, second, third)).doesNotHaveDuplicates();
  }

  /** With another name, the method of a Java lambda equals the adapter that Kotlin generates. */
  @Test
  void resolvesAdapterThatOnlyForwardsItsParameters() throws IOException {
    Map<String, String> entries = readClassFiles("");
    entries.put(WALLET_ENTRY, entries.get(WALLET_ENTRY).replace("lambda$", "kotlin$"));
    Application application = loadJar(entries);

    try (var host = new TestHost(application, ExecutionLimits.DEFAULT)) {
      assertThat(host.callMethod("wallet/a/payFriend", "{'cents':5}")).isEqualTo("{}");
      assertThat(host.callMethod("wallet/a/payOtherAmount", "{'cents':5}"))
          .contains("Expected a method reference");
    }
    assertThat(application.describeSchema().getMembersList())
        .filteredOn(SchemaMember::getTriggerTarget)
        .map(SchemaMember::getPath)
        .containsExactly("wallet.depositFunds()");
  }

  /** Kotlin has no target for record components, and copies a field's annotations to them. */
  @ParameterizedTest
  @ValueSource(classes = {ElementKey.class, Range.class, StoredAs.class})
  void annotationOfComponentsAlsoTargetsFields(Class<?> annotation) {
    assertThat(annotation.getAnnotation(Target.class).value()).contains(ElementType.FIELD);
  }

  private Application loadJar(Map<String, String> entries) throws IOException {
    return Application.load(List.of(writeJar("app.jar", entries)));
  }

  /** Each character of an entry's content is one byte. */
  private Path writeJar(String name, Map<String, String> entries) throws IOException {
    Path jar = directory.resolve(name);
    try (var output = new ZipOutputStream(Files.newOutputStream(jar))) {
      for (Map.Entry<String, String> entry : entries.entrySet()) {
        output.putNextEntry(new ZipEntry(entry.getKey()));
        output.write(entry.getValue().getBytes(ISO_8859_1));
      }
    }
    return jar;
  }

  private static Map<String, String> readClassFiles(String prefix) throws IOException {
    Map<String, String> entries = new HashMap<>();
    for (Class<?> type : WalletCell.class.getNestMembers()) {
      entries.put(prefix + getEntryName(type), readClassFile(type));
    }
    return entries;
  }

  private static String readClassFile(Class<?> type) throws IOException {
    try (InputStream input = type.getResourceAsStream("/" + getEntryName(type))) {
      return new String(input.readAllBytes(), ISO_8859_1);
    }
  }

  private static String setLaterVersion(String classFile) {
    return classFile.substring(0, 7) + (char) 143 + classFile.substring(8);
  }

  private static String getEntryName(Class<?> type) {
    return type.getName().replace('.', '/') + ".class";
  }

  private static Path getLocation(Class<?> type) throws Exception {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }
}
