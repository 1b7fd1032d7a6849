package dev.cohash.system.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

/** A short {@code cohash bench depth} on real processes. */
class DepthCommandTest {
  @Test
  void checksAWorkloadFromFilesAndContinuesAfterAFailedQuery() {
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .execute(
                "bench",
                "depth",
                "--workload-directory=src/test/resources/depth-workload",
                "--lines=5000",
                "--batches=2",
                "--warm-up=1",
                "--rounds=1");

    assertThat(output.toString())
        .containsPattern("revenue_by_plan\\W+\\d")
        .containsPattern("Answers checked: [1-9]\\d*; violations: 0")
        .contains("Failed, and not in the mean: unsupported_function: 42883");
    assertThat(exitCode).isEqualTo(1);
  }
}
