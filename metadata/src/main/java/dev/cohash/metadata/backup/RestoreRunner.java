package dev.cohash.metadata.backup;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.cluster.ClusterHealth;
import dev.cohash.metadata.repair.ReplicaInventory;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommitCodec;
import dev.cohash.metadata.state.MetadataState;
import dev.cohash.metadata.state.StateLimits;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.TransportException;
import dev.cohash.rpc.backup.BackupIndex;
import dev.cohash.rpc.backup.CheckBackup;
import dev.cohash.rpc.backup.CheckErasedColumns;
import dev.cohash.rpc.backup.PartitionBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Commits the metadata of a backup, and waits while the nodes fill their replicas from it. They
 * continue by themselves, so repeating an interrupted restore only waits again.
 */
public record RestoreRunner(MaintenanceContext context) {
  /** {@code source} is an index file, or a directory for its latest backup. Returns a summary. */
  public String restoreBackup(String source) {
    Path path = BackupDirectory.parsePath(source);
    try {
      Path indexFile =
          accessFiles(
              path,
              () ->
                  Files.isDirectory(path)
                      ? new BackupDirectory(path)
                          .findLatestIndexFile()
                          .orElseThrow(() -> new IOException("it has no index file"))
                      : path);
      BackupIndex index = accessFiles(path, () -> BackupIndex.FORMAT.readRecord(indexFile));
      ReplicaInventory inventory = context.inventorySupplier().get();
      if (!isRestored(inventory.state(), index, indexFile)) {
        BackupDirectory.Metadata metadata = readMetadata(indexFile);
        inventory.state().checkRestorable(metadata.partitionCount(), StorageFormat.VERSION);
        checkFiles(inventory, index, indexFile);
        commitMetadata(metadata.snapshot(), indexFile);
      } else if (isReadingOtherFile(inventory.state(), indexFile)) {
        checkFiles(inventory, index, indexFile);
        context.submitCommand(new Command.RedirectRestore(indexFile.toString()));
      }
      awaitReplicas(indexFile);
      ReplicaInventory restored = context.inventorySupplier().get();
      checkNodes(
          restored,
          new CheckErasedColumns(
              restored.state().catalog().tables().stream()
                  .collect(Collectors.toMap(Table::id, RestoreRunner::describeColumns))),
          "Everything else was restored. Drop that column, or restore another backup into a new cluster.");
      Futures.awaitResult(context.witnessConfirmer().confirmLatestVersion());
      return "restored load version %d from %s".formatted(index.loadVersion(), indexFile);
    } catch (IOException exception) {
      throw BackupDirectory.translateException(path, exception);
    }
  }

  private <T> T accessFiles(Path path, DirectoryAccess.Operation<T> operation) throws IOException {
    return new DirectoryAccess(path, context).callOperation(operation);
  }

  private BackupDirectory.Metadata readMetadata(Path indexFile) throws IOException {
    return accessFiles(indexFile, () -> BackupDirectory.readMetadata(indexFile));
  }

  private static boolean isReadingOtherFile(MetadataState state, Path indexFile) {
    return state.restoreSource() != null && !state.restoreSource().equals(indexFile.toString());
  }

  private void checkFiles(ReplicaInventory inventory, BackupIndex index, Path indexFile)
      throws IOException {
    List<PartitionBackup> incomplete =
        accessFiles(
            indexFile,
            () ->
                new BackupDirectory(indexFile.resolveSibling(""))
                    .findIncompletePartitions(index.partitions().values()));
    if (!incomplete.isEmpty()) {
      throw new IOException(
          "the data files of %d partitions are absent or truncated".formatted(incomplete.size()));
    }
    checkNodes(
        inventory,
        new CheckBackup(indexFile.toString(), false),
        "Nothing was restored. Every node must see the backup at that path.");
  }

  /** Returns whether this restore has committed, and nothing has changed since. */
  private boolean isRestored(MetadataState state, BackupIndex index, Path indexFile)
      throws IOException {
    return (state.lastTableId() > 0 || state.restoredRolesHash() != null)
        && state.getLoadVersion() == index.loadVersion()
        && context
            .store()
            .hasRestoredContent(readMetadata(indexFile).snapshot(), indexFile.toString());
  }

  private static Map<Integer, String> describeColumns(Table table) {
    return Maps.toMap(
        table.listColumnIndexes(),
        index ->
            "column \"%s\" of table \"%s\""
                .formatted(table.columns().get(index).name(), table.name()));
  }

  private void commitMetadata(byte[] snapshot, Path indexFile) {
    StateLimits.LOCAL.checkBackup(snapshot.length);
    long stagingId =
        Futures.awaitResult(
            context
                .openBatches()
                .beginBatch(
                    ThreadLocalRandom.current().nextInt(), MaintenanceContext.REQUEST_TIMEOUT));
    try {
      CommitCodec.splitPayload(
              stagingId, snapshot, chunk -> new Command.RestoreBackup(chunk, indexFile.toString()))
          .forEach(context::submitCommand);
    } finally {
      context.openBatches().abortBatch(stagingId);
    }
  }

  /** Does not wait for a node that is down, if the others have its partitions. */
  private void awaitReplicas(Path indexFile) {
    Stopwatch outageStopwatch = Stopwatch.createStarted();
    StallChecker stallChecker = new StallChecker(context);
    // The operator may have removed the cause of the failures that an earlier statement reported.
    for (boolean isFirstPoll = true; ; isFirstPoll = false) {
      ReplicaInventory inventory = context.inventorySupplier().get();
      ClusterHealth health = inventory.computeHealth(true);
      if (health.getUnavailablePartitionCount() == 0
          && health.nodes().stream()
              .allMatch(
                  node -> !node.reachable() || node.currentReplicaCount() == node.replicaCount())) {
        return;
      }
      checkNodes(
          inventory,
          new CheckBackup(indexFile.toString(), isFirstPoll),
          "The nodes keep trying. Remove the cause, and repeat the restore to wait for them.");
      stallChecker.checkNodes(inventory.reports().keySet());
      if (hasNodeForEachPartition(inventory)) {
        outageStopwatch.reset().start();
      } else if (outageStopwatch.elapsed().compareTo(BackupRunner.AVAILABILITY_TIMEOUT) > 0) {
        throw new SqlException(
            SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
            "some partitions have had no running node for %d s"
                .formatted(BackupRunner.AVAILABILITY_TIMEOUT.toSeconds()),
            "Start or decommission the nodes that are down, and repeat the restore to wait for their partitions.");
      }
      context.pauseFor(Duration.ofMillis(200 + inventory.reports().size()));
    }
  }

  private static boolean hasNodeForEachPartition(ReplicaInventory inventory) {
    return inventory.state().placement().partitions().stream()
        .allMatch(
            partition ->
                partition.getAssignedNodeIds().stream().anyMatch(inventory.reports()::containsKey));
  }

  private void checkNodes(
      ReplicaInventory inventory, Request<Acknowledgement> request, String hint) {
    Maps.toMap(inventory.reports().keySet(), nodeId -> context.sendRequest(nodeId, request))
        .forEach(
            (nodeId, response) -> {
              try {
                Futures.awaitResult(response);
              } catch (TransportException _) {
                // The next inventory shows whether the node is down.
              } catch (SqlException failure) {
                throw new SqlException(
                    failure.getSqlState(),
                    "node %d: %s".formatted(nodeId, failure.getMessage()),
                    hint);
              }
            });
  }
}
