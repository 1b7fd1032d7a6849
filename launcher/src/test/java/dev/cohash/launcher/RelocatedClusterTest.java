package dev.cohash.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RelocatedClusterTest {
  @TempDir Path directory;

  @Test
  void copyHasNoPathPidOrPortOfTheOriginal() throws IOException {
    Path original = writeCluster();
    Path copy = Files.createDirectory(directory.resolve("copy")).toRealPath();
    Files.copy(ClusterFile.getPath(original), ClusterFile.getPath(copy));

    LocalCluster cluster = LocalCluster.openCluster(copy);

    assertThat(cluster.getProcesses())
        .hasSize(3)
        .allMatch(process -> Path.of(process.dataDirectory()).startsWith(copy))
        .allMatch(process -> process.pid() == null && process.sqlUrl() == null);
    assertThatThrownBy(cluster::getSqlUrls).hasMessageContaining("was copied or moved");
    assertThatThrownBy(() -> cluster.startProcesses(List.of("node-0")))
        .hasMessageContaining("was copied or moved");
    assertThatThrownBy(() -> cluster.addNodes(1)).hasMessageContaining("was copied or moved");
    assertThat(ClusterFile.getPath(copy)).hasSameTextualContentAs(ClusterFile.getPath(original));
  }

  @Test
  void copyGetsItsOwnClusterKeyAndKeepsThePassword() throws IOException {
    Path original = writeCluster();
    Path copy = Files.createDirectories(directory.resolve("copy/credentials")).resolveSibling("");
    for (String name :
        List.of(
            "cluster.json",
            "credentials/cluster.crt",
            "credentials/cluster.key",
            "credentials/admin.password")) {
      Files.copy(original.resolve(name), copy.resolve(name));
    }
    ClusterFile cluster = ClusterFile.readFile(copy);

    var _ = new ProcessPlanner(copy).planProcesses(cluster.spec(), cluster.processes());

    assertThat(Files.readString(copy.resolve("credentials/cluster.key")))
        .isNotEqualTo(Files.readString(original.resolve("credentials/cluster.key")));
    assertThat(copy.resolve("credentials/admin.password"))
        .hasSameTextualContentAs(original.resolve("credentials/admin.password"));
  }

  @Test
  void movedClusterKeepsItsUrls() throws IOException {
    Path original = writeCluster();
    List<String> sqlUrls = LocalCluster.openCluster(original).getSqlUrls();
    Path moved = Files.move(original, directory.resolve("moved")).toRealPath();

    ProcessEntry coordinator = LocalCluster.openCluster(moved).getProcesses().getFirst();

    assertThat(sqlUrls).containsExactly(coordinator.sqlUrl());
    assertThat(Path.of(coordinator.dataDirectory()).getParent()).isEqualTo(moved);
  }

  @Test
  void symbolicLinkIsTheSameCluster() throws IOException {
    Path original = writeCluster();
    Path link = Files.createSymbolicLink(directory.resolve("link"), original);

    assertThat(ClusterFile.readFile(link)).isEqualTo(ClusterFile.readFile(original));
  }

  private Path writeCluster() throws IOException {
    Path original = Files.createDirectory(directory.resolve("original")).toRealPath();
    ClusterFile planned =
        new ProcessPlanner(original).planProcesses(new ClusterSpec(2, 4, 1), List.of());
    long pid = ProcessHandle.current().pid();
    new ClusterFile(
            planned.spec(),
            planned.processes().stream().map(process -> process.withPid(pid)).toList())
        .writeFile(original);
    return original;
  }
}
