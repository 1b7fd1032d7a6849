package dev.cohash.system.promise;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.cli.Main;
import dev.cohash.system.BucketOrder;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A short {@code cohash verify} on real processes. */
class VerifyCommandTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryPromiseWhileANodeLosesItsDisk(boolean bucketed, @TempDir Path directory) {
    Path historyFile = directory.resolve("history.jsonl");
    StringWriter output = new StringWriter();

    int exitCode;
    try (BucketOrder _ = BucketOrder.forceIf(bucketed)) {
      exitCode =
          Main.createCommandLine()
              .setOut(new PrintWriter(output, true))
              .execute(
                  "verify",
                  "--nodes=3",
                  "--duration=15",
                  "--faults=wipe_node",
                  "--directory=" + directory.resolve("cluster"),
                  "--history=" + historyFile);
    }

    assertThat(exitCode).as(output.toString()).isZero();
    assertThat(output.toString()).contains("answers exact", "batches committed", "PASSED");
    assertThat(historyFile).content().contains("wipe node-");
  }
}
