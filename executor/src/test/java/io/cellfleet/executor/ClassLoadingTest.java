package io.cellfleet.executor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.Label;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandles;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A class that runs from the class path, as in the test kit, also runs from an application JAR. */
class ClassLoadingTest {
  private static Path cellJar;

  @BeforeAll
  static void createJar(@TempDir Path directory) throws IOException {
    cellJar = TestJars.createJar(directory, LanguageCell.class.getName());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          mergeInConditional      | count=1  | merged
          mergeInCatch            | count=1  | caught
          branchInConstructorCall | count=50 | {'count':20}
          compareLoaders          | ''       | {'inInitializer':true,'inMethod':true}
          """)
  void runsAsFromClassPath(String method, String argument, String expected) {
    for (Application application :
        List.of(
            Application.fromClasses(List.of(LanguageCell.class)),
            Application.load(List.of(cellJar)))) {
      try (var host = new TestHost(application, ExecutionLimits.DEFAULT)) {
        assertThat(host.callMethod("language/1/" + method, argument)).contains(expected);
      }
    }
  }

  @Test
  void preloadingRunsNoInitializerAndSkipsAbsentClasses() {
    Application application = Application.load(List.of(cellJar));

    application.preloadClasses(() -> false);

    assertThat(System.getProperty(LanguageCell.INITIALIZED_PROPERTY)).isNull();
    try (var host = new TestHost(application, ExecutionLimits.DEFAULT)) {
      assertThat(host.callMethod("language/1/useLazyClass", "")).isEqualTo("{'count':1}");
    }
    assertThat(System.clearProperty(LanguageCell.INITIALIZED_PROPERTY)).isEqualTo("true");
  }

  @Test
  void everyClassOfALargeLibraryPassesVerification(@TempDir Path directory) throws Exception {
    Path libraryJar = TestJars.createJar(directory, "com.google.common.");
    ClassLoader loader = Application.load(List.of(cellJar, libraryJar)).getClassLoader("language");
    var classes =
        ClassPath.from(getClass().getClassLoader()).getAllClasses().stream()
            .map(ClassPath.ClassInfo::getName)
            .filter(name -> name.startsWith("com.google.common."))
            .toList();

    assertThat(classes).hasSizeGreaterThan(1000);
    for (String name : classes) {
      Class<?> type = Class.forName(name, /* initialize= */ false, loader);
      assertThat(type.getClassLoader()).isSameAs(loader);
      var _ = type.getDeclaredConstructors(); // Throws VerifyError.
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {32_700, 32_765, 65_528})
  void runsMethodNearALimitOfTheClassFileFormat(int instructionCount) throws Exception {
    byte[] original =
        ClassFile.of()
            .build(
                ClassDesc.of("io.cellfleet.executor.Large" + instructionCount),
                type ->
                    type.withMethodBody(
                        "getOne",
                        MethodTypeDesc.of(ConstantDescs.CD_int),
                        ClassFile.ACC_STATIC,
                        code -> {
                          Label loopStart = code.newLabel();
                          for (int index = instructionCount; index > 0; index--) {
                            if (index == Math.min(instructionCount, 32_765)) {
                              code.labelBinding(loopStart);
                            }
                            code.nop();
                          }
                          code.iconst_0().ifne(loopStart).iconst_1().ireturn();
                        }));

    Class<?> type =
        MethodHandles.lookup().defineClass(CancellationInstrumenter.instrumentClass(original));

    assertThat(type.getDeclaredMethod("getOne").invoke(null)).isEqualTo(1);
  }
}
