package dev.cohash.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessPlannerTest {
  @TempDir Path directory;

  @Test
  void consoleUrlUsesHttpsOnceThereIsAServerCertificate() throws IOException {
    ProcessPlanner planner = new ProcessPlanner(directory);
    ClusterSpec spec = new ClusterSpec(2, 4, 1);
    List<ProcessEntry> previous = planner.planProcesses(spec, List.of()).processes();
    assertThat(previous.getFirst().httpUrl()).startsWith("http://");

    CredentialsGenerator.createCredentials(
        ProcessLauncher.getCredentials(directory), List.of(LocalCluster.HOST));

    assertThat(planner.planProcesses(spec, previous).processes().getFirst().httpUrl())
        .startsWith("https://");
  }

  @Test
  void encodesThePasswordInTheUrl() throws IOException {
    ProcessPlanner planner = new ProcessPlanner(directory);
    ClusterSpec spec = new ClusterSpec(2, 4, 1);
    List<ProcessEntry> previous = planner.planProcesses(spec, List.of()).processes();
    String password = "a b+c%41@/?#:ö";
    Files.writeString(
        CredentialsGenerator.getPasswordFile(ProcessLauncher.getCredentials(directory)), password);

    String url = planner.planProcesses(spec, previous).processes().getFirst().sqlUrl();

    assertThat(URI.create(url).getUserInfo()).isEqualTo("admin:" + password);
    assertThat(SqlUrl.getPort("postgresql://admin:%s@127.0.0.1:5433/cohash".formatted(password)))
        .isEqualTo(5433);
  }
}
