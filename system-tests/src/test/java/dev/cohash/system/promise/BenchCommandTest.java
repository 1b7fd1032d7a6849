package dev.cohash.system.promise;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A short peak scenario on real processes. */
class BenchCommandTest {
  @Test
  void reportsTheSameFiguresFromARecordedRun(@TempDir Path directory) {
    Path recordFile = directory.resolve("run.cbor.gz");

    String report =
        runCommand(
            "bench",
            "--nodes=2",
            "--partitions=16",
            "--coordinators=1",
            "--lines=20000",
            "--warm-up=0",
            "--duration=6",
            "--connections=20",
            "--down-percent=0",
            "--load-interval=2",
            "--load-lines=1000",
            "--record=" + recordFile);

    assertThat(report).containsPattern("Queries submitted\\W+[1-9]");
    assertThat(report)
        .containsPattern("coordinators still list\\W+([1-9]\\d*); [1-9]")
        .containsPattern("Rounds on all data[^|]*\\W+[1-9]")
        .contains("Useless answers, by cause");
    assertThat(runCommand("bench", "check", recordFile.toString())).isEqualTo(report);
  }

  private static String runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    int exitCode =
        Main.createCommandLine().setOut(new PrintWriter(output, true)).execute(arguments);
    assertThat(exitCode).as(output.toString()).isZero();
    return output.toString();
  }
}
