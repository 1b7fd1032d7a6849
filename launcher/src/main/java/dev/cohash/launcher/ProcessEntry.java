package dev.cohash.launcher;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One process in {@code cluster.json}.
 *
 * @param zone null in a cluster without zones
 * @param pid of the most recent start; null before the first
 * @param rpcPort null for a node, which binds any free port and registers it, and for a coordinator
 *     whose directory was copied or moved since its last start
 */
public record ProcessEntry(
    String id,
    Role role,
    @Nullable String zone,
    @Nullable Long pid,
    String dataDirectory,
    @Nullable Integer rpcPort,
    @Nullable String sqlUrl,
    @Nullable String httpUrl) {
  public enum Role {
    @JsonProperty("coordinator")
    COORDINATOR,
    @JsonProperty("node")
    NODE;

    public String getCommandName() {
      return name().toLowerCase(Locale.ROOT);
    }

    public String formatId(int index) {
      return getCommandName() + "-" + index;
    }
  }

  /** Returns the node id or coordinator index. */
  public int getIndex() {
    return Integer.parseInt(id.substring(id.indexOf('-') + 1));
  }

  /** Returns the running or paused process, and never another one that has reused its pid. */
  public Optional<ProcessHandle> findProcess() {
    return Optional.ofNullable(pid)
        .flatMap(ProcessHandle::of)
        .filter(
            process ->
                process.info().commandLine().orElse("").contains(getDataDirectoryOption() + " "));
  }

  String getDataDirectoryOption() {
    return "--data-directory=" + dataDirectory;
  }

  /** Returns the entry for another cluster directory, without a process or an internal port. */
  ProcessEntry relocateTo(Path clusterDirectory, boolean keepsUrls) {
    return new ProcessEntry(
        id,
        role,
        zone,
        null,
        clusterDirectory.resolve(id).toString(),
        null,
        keepsUrls ? sqlUrl : null,
        keepsUrls ? httpUrl : null);
  }

  ProcessEntry withPid(long newPid) {
    return new ProcessEntry(id, role, zone, newPid, dataDirectory, rpcPort, sqlUrl, httpUrl);
  }

  ProcessEntry withZone(@Nullable String newZone) {
    return new ProcessEntry(id, role, newZone, pid, dataDirectory, rpcPort, sqlUrl, httpUrl);
  }
}
