package dev.cohash.metadata;

import static dev.cohash.metadata.InProcessCluster.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowSyncTest {
  @Test
  void nodeServesAVersionBeforeItsSyncEndsButDoesNotReportIt(@TempDir Path directory) {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2, 2)) {
      CompletableFuture<Void> sync = new CompletableFuture<>();
      cluster.getDisk(0).delaySyncsUntil(sync);
      try {
        cluster.loadBatch(0, "batch");
        assertThat(cluster.getNode(0).awaitVersion(1)).succeedsWithin(TIMEOUT.dividedBy(2));
        assertThat(cluster.isFullyReplicated(0)).isFalse();
      } finally {
        sync.complete(null);
      }
      cluster.assertReplicas(0, "batch");
    }
  }

  @Test
  void versionThatBecomesServableBeforeTheEventLoopRegistersAWaitEndsIt(@TempDir Path directory) {
    try (InProcessCluster cluster = new InProcessCluster(directory, 1, 2, 2)) {
      CompletableFuture<Void> sync = new CompletableFuture<>();
      CompletableFuture<Void> eventLoopPause = new CompletableFuture<>();
      cluster.getDisk(0).delaySyncsUntil(sync);
      cluster
          .getDisk(0)
          .setApplyListener(() -> cluster.getNodeEventLoop(0).execute(eventLoopPause::join));
      try {
        // The acknowledgement needs the paused node.
        var load =
            CompletableFuture.runAsync(
                () -> cluster.loadBatch(0, "batch"), Thread::startVirtualThread);
        // Once the disk waits for its sync, the paused event loop has the servable version queued.
        InProcessCluster.waitUntil(() -> sync.getNumberOfDependents() > 0);
        CompletableFuture<Void> version = cluster.getNode(0).awaitVersion(1);
        eventLoopPause.complete(null);
        assertThat(version).succeedsWithin(TIMEOUT.dividedBy(2));
        load.join();
      } finally {
        eventLoopPause.complete(null);
        sync.complete(null);
      }
    }
  }
}
