package dev.cohash.system;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(location -> !location.contains("/test-classes/"))
          .importPackages("dev.cohash");

  @Test
  void modulesHaveNoCycles() {
    slices().matching("dev.cohash.(*)..").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().matching("dev.cohash.(**)").should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void dataNodeLoadsNoConsensusParserOrPlanner() {
    noClasses()
        .that()
        .resideInAnyPackage(
            "dev.cohash.node..",
            "dev.cohash.dispatch..",
            "dev.cohash.rpc..",
            "dev.cohash.engine..",
            "dev.cohash.storage..",
            "dev.cohash.common..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "org.apache.ratis..",
            "org.antlr..",
            "dev.cohash.sql..",
            "dev.cohash.planner..",
            "dev.cohash.metadata..")
        .check(CLASSES);
  }

  @Test
  void estimationAndPlanningDoNoIo() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.cohash.estimation..", "dev.cohash.planner..", "dev.cohash.sql..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "dev.cohash.rpc..", "java.net..", "java.nio.file..", "java.nio.channels..")
        .check(CLASSES);
  }

  @Test
  void dispatchAndExecutionReadOnlyTheInjectedClock() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.cohash.dispatch..", "dev.cohash.execution..")
        .should()
        .callMethod(System.class, "nanoTime")
        .check(CLASSES);
  }

  @Test
  void releaseUsesNoBenchmarkOrSimulation() {
    noClasses()
        .that()
        .resideOutsideOfPackages("dev.cohash.bench..", "dev.cohash.simulation..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("org.duckdb..", "dev.cohash.bench..", "dev.cohash.simulation..")
        .check(CLASSES);
  }
}
