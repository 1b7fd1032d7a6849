package dev.cohash.launcher;

import dev.cohash.launcher.ProcessEntry.Role;
import dev.cohash.rpc.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Chooses the zones, directories, ports and URLs of a local cluster's processes. */
final class ProcessPlanner {
  private final Path directory;

  ProcessPlanner(Path directory) {
    this.directory = directory;
  }

  /** A process keeps its previous zone, and a coordinator its previous ports if they are free. */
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
              old.isPresent() ? old.get().zone() : selectZone(spec, Role.COORDINATOR, processes),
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
      if (previous.isEmpty()) {
        processes.add(createNodeEntry(id, selectZone(spec, Role.NODE, processes)));
      }
      previous.stream()
          .filter(process -> process.id().equals(id))
          .forEach(old -> processes.add(createNodeEntry(id, old.zone())));
    }
    return new ClusterFile(spec, processes);
  }

  ProcessEntry createNodeEntry(String id, @Nullable String zone) {
    return new ProcessEntry(
        id, Role.NODE, zone, null, directory.resolve(id).toString(), null, null, null);
  }

  /**
   * Returns the first of the zones that have fewest {@code others} of a role; null without zones.
   */
  static @Nullable String selectZone(ClusterSpec spec, Role role, List<ProcessEntry> others) {
    return IntStream.range(0, Objects.requireNonNullElse(spec.zoneCount(), 0))
        .mapToObj(index -> "zone-" + index)
        .min(
            Comparator.comparingLong(
                zone ->
                    others.stream()
                        .filter(other -> other.role() == role && zone.equals(other.zone()))
                        .count()))
        .orElse(null);
  }
}
