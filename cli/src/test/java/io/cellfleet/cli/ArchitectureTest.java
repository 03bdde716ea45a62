package io.cellfleet.cli;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.cellfleet.executor.ProcessMemory;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  /**
   * A budget that is sized from the heap directly would be missing from the memory plan's total.
   */
  @Test
  void onlyProcessMemoryReadsTheHeapsMaximumSize() {
    JavaClasses classes =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/io/cellfleet/core/proto/"))
            .importPackages(
                "io.cellfleet.core",
                "io.cellfleet.executor",
                "io.cellfleet.server",
                "io.cellfleet.cli");
    Set<String> methods =
        Set.of("java.lang.Runtime.maxMemory()", "java.lang.management.MemoryUsage.getMax()");

    assertThat(classes)
        .filteredOn(type ->
            type.getAccessesFromSelf().stream()
                .anyMatch(access -> methods.contains(access.getTarget().getFullName())))
        .extracting(JavaClass::getName)
        .containsExactly(ProcessMemory.class.getName());
  }

  @Test
  void packagesHaveNoCycles() {
    JavaClasses classes =
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.cellfleet.cli");

    slices().matching("io.cellfleet.(**)").should().beFreeOfCycles().check(classes);
  }
}
