package dev.cohash.node.backup;

import static dev.cohash.node.ReplicaFixture.computeContentId;
import static dev.cohash.node.ReplicaFixture.encodeInsertion;
import static dev.cohash.node.ReplicaFixture.stageDelta;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.backup.BackupIndex;
import dev.cohash.rpc.backup.WriteBackup;
import dev.cohash.storage.ReplicaStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupWriterTest {
  @Test
  void omitsADisputedReplica(@TempDir Path directory) throws IOException {
    Files.createDirectory(directory.resolve(BackupIndex.DATA_DIRECTORY_NAME));
    Map<Integer, Long> contentIds = Map.of(0, computeContentId(1));
    WriteBackup request = new WriteBackup(1, directory.toString(), 1, contentIds, List.of());
    try (ReplicaStore store = ReplicaStore.open(directory.resolve("node"))) {
      stageDelta(store, 1, encodeInsertion(1));
      store.applyBatch(1, 1, contentIds);
      assertThat(new BackupWriter(store, 0, request).writePartitions()).hasSize(1);

      store.getDisputedPartitions().setDisputed(0, true);

      assertThat(new BackupWriter(store, 0, request).writePartitions()).isEmpty();
    }
  }
}
