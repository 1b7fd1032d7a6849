package dev.cohash.launcher;

import dev.cohash.launcher.ProcessEntry.Role;
import dev.cohash.rpc.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Chooses the directories, ports and URLs of a local cluster's processes. */
final class ProcessPlanner {
  private final Path directory;

  ProcessPlanner(Path directory) {
    this.directory = directory;
  }

  /** A coordinator keeps its previous ports if they are free. */
  ClusterFile planProcesses(ClusterSpec spec, List<ProcessEntry> previous) throws IOException {
    Credentials credentials = ProcessLauncher.getCredentials(directory);
    boolean isCopy = !previous.isEmpty() && previous.getFirst().sqlUrl() == null;
    if (isCopy && !Files.isSymbolicLink(credentials.directory())) {
      // The copy's metadata has the addresses of the original's nodes, which a new key excludes.
      Files.deleteIfExists(credentials.getCertificateFile(Credentials.CLUSTER_NAME));
    }
    CredentialsGenerator.createCredentials(credentials, List.of());
    String password = Files.readString(CredentialsGenerator.getPasswordFile(credentials)).strip();
    String scheme = credentials.hasServerCertificate() ? "https" : "http";
    FreePorts ports = new FreePorts();
    List<ProcessEntry> processes = new ArrayList<>();
    for (int index = 0; index < spec.coordinatorCount(); index++) {
      String id = Role.COORDINATOR.formatId(index);
      Optional<ProcessEntry> old =
          previous.stream().filter(process -> process.id().equals(id)).findFirst();
      processes.add(
          new ProcessEntry(
              id,
              Role.COORDINATOR,
              null,
              directory.resolve(id).toString(),
              ports.choosePort(old.map(ProcessEntry::rpcPort).orElse(null)),
              "postgresql://admin:%s@%s:%d/cohash"
                  .formatted(
                      SqlUrl.encodePercents(password),
                      LocalCluster.HOST,
                      ports.choosePort(
                          old.map(ProcessEntry::sqlUrl).map(SqlUrl::getPort).orElse(null))),
              "%s://%s:%d"
                  .formatted(
                      scheme,
                      LocalCluster.HOST,
                      ports.choosePort(
                          old.map(ProcessEntry::httpUrl).map(SqlUrl::getPort).orElse(null)))));
    }
    for (int index = 0; index < spec.nodeCount(); index++) {
      String id = Role.NODE.formatId(index);
      if (previous.isEmpty() || previous.stream().anyMatch(process -> process.id().equals(id))) {
        processes.add(createNodeEntry(id));
      }
    }
    return new ClusterFile(spec, processes);
  }

  ProcessEntry createNodeEntry(String id) {
    return new ProcessEntry(
        id, Role.NODE, null, directory.resolve(id).toString(), null, null, null);
  }
}
