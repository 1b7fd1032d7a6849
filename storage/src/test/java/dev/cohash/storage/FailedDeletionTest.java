package dev.cohash.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedDeletionTest {
  @Test
  void purgeFailsUntilEveryUnusedFileIsDeleted(@TempDir Path directory) {
    TestDisk disk = new TestDisk();
    try (ReplicaStore store = new ReplicaStore(directory, disk)) {
      TestLoader loader = new TestLoader();
      ModelPartition model = new ModelPartition(3);
      loader.loadBatch(store, Map.of(0, model.insertRows(20)));
      loader.stageBatch(store, Map.of(0, model.insertRows(20)));

      disk.setFailsDeletions(true);
      store.dropPartitions(Set.of(0));
      store.listStagingIds().forEach(store::dropStagedBatch);
      assertThatThrownBy(() -> store.purgeReplicas(2, Map.of()))
          .hasMessageContaining("Input/output error");
      disk.setFailsDeletions(false);
      store.purgeReplicas(2, Map.of());

      assertThat(directory.resolve("data")).isDirectoryNotContaining("glob:**.data");
      assertThat(directory.resolve("staged")).isEmptyDirectory();
    }
  }
}
