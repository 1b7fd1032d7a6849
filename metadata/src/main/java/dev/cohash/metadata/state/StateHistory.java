package dev.cohash.metadata.state;

import com.google.common.collect.ImmutableList;
import dev.cohash.rpc.replication.MetadataVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The commands and the versions that led to a state.
 *
 * @param lastVersions the last version of each epoch that changed the version, oldest first. Until
 *     it is pruned, the first is the version before any epoch.
 */
public record StateHistory(LogHistory log, List<MetadataVersion> lastVersions) {
  static final StateHistory EMPTY = new StateHistory(LogHistory.EMPTY, List.of());
  static final int MAX_VERSION_COUNT = 4_096;

  public StateHistory {
    lastVersions = ImmutableList.copyOf(lastVersions);
  }

  /** Returns the id of the last epoch that changed the version, or null if none has. */
  @Nullable Long findVersionEpochId() {
    return lastVersions.isEmpty() ? null : lastVersions.getLast().epochId();
  }

  /** Records a command that took the version from {@code previous} to {@code next}. */
  StateHistory appendCommand(
      LogHistory.CommandId command, MetadataVersion previous, MetadataVersion next) {
    if (next.equals(previous)) {
      return new StateHistory(log.appendCommand(command), lastVersions);
    }
    List<MetadataVersion> versions =
        new ArrayList<>(lastVersions.isEmpty() ? List.of(previous) : lastVersions);
    if (Objects.equals(versions.getLast().epochId(), command.epochId())) {
      versions.removeLast();
    } else if (versions.size() == MAX_VERSION_COUNT) {
      versions.removeFirst();
    }
    versions.add(
        new MetadataVersion(
            next.clusterId(),
            next.placementVersion(),
            next.catalogVersion(),
            next.loadVersion(),
            command.epochId()));
    return new StateHistory(log.appendCommand(command), versions);
  }

  /** Returns whether {@code version} is {@code current}, or a version that led to it. */
  boolean includesVersion(MetadataVersion current, MetadataVersion version) {
    List<MetadataVersion> versions = lastVersions.isEmpty() ? List.of(current) : lastVersions;
    boolean isPruned = versions.getFirst().epochId() != null;
    return (isPruned && versions.getFirst().includesVersion(version))
        || versions.stream()
            .anyMatch(
                last ->
                    Objects.equals(last.epochId(), version.epochId())
                        && last.includesVersion(version));
  }
}
