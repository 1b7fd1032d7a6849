package dev.cohash.node.load;

import static dev.cohash.node.ReplicaFixture.CATALOG;
import static dev.cohash.node.ReplicaFixture.TABLE_ID;
import static dev.cohash.node.ReplicaFixture.computeContentId;
import static dev.cohash.node.ReplicaFixture.createKeys;
import static dev.cohash.node.ReplicaFixture.encodeInsertion;
import static dev.cohash.node.ReplicaFixture.stageDelta;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import dev.cohash.node.ReplicaFixture;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.FindKeys;
import dev.cohash.rpc.load.MeasureRemovals;
import dev.cohash.rpc.load.PartitionContent;
import dev.cohash.simulation.Simulation;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.delta.DeltaEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Load version 1 has keys 10 and 20, and version 2 adds key 30. */
class KeyLookupServiceTest {
  @TempDir Path directory;
  private final Simulation simulation = new Simulation(1);
  private final ReplicaFixture fixture = new ReplicaFixture(simulation);
  private final Transport node = simulation.startProcess(new Address("node", 1));
  private ReplicaStore store;

  @AfterEach
  void closeStore() {
    store.close();
  }

  @BeforeEach
  void startService() {
    store = ReplicaStore.open(directory);
    stageDelta(store, 1, encodeInsertion(10, 20));
    stageDelta(store, 2, encodeInsertion(30));
    // Nothing is applied until the service waits for it.
    KeyLookupService.registerHandler(
        node,
        store,
        loadVersion -> {
          for (long version = 1; version <= Math.min(loadVersion, 2); version++) {
            store.applyBatch(version, version, Map.of(0, computeContentId(version)));
          }
          return CompletableFuture.completedFuture(null);
        });
  }

  @Test
  void searchesTheRequestedVersion() {
    FindKeys.PartitionResult latest = findKeys(2, 10).getFirst();
    FindKeys.PartitionResult previous = findKeys(1, 10).getFirst();

    assertThat(latest.keyIndexes()).containsExactlyInAnyOrder(0, 2);
    assertThat(latest.truncated()).isFalse();
    assertThat(previous.keyIndexes()).containsExactly(2);
    assertThat(previous.outputs().getFirst().toRows()).containsExactly(List.of(10L));
  }

  @Test
  void omitsAPartitionThatItLacksInsteadOfReportingNoMatch() {
    assertThat(findKeys(3, 10)).isEmpty();
  }

  @Test
  void flagsMatchesBeyondTheLimit() {
    FindKeys.PartitionResult result = findKeys(2, 1).getFirst();

    assertThat(result.keyIndexes()).hasSize(1);
    assertThat(result.truncated()).isTrue();
  }

  @Test
  void measuresRemovalsOnlyWithTheStagedDeltas() {
    MeasureRemovals request =
        new MeasureRemovals(3, 2, List.of(new PartitionContent(0, computeContentId(2))));
    assertThat(fixture.sendRequest(node, request).statisticsByPartition()).isEmpty();

    stageDelta(
        store,
        3,
        new DeltaEncoder(CATALOG)
            .encodeDelta(Map.of(), Set.of(), Map.of(TABLE_ID, createKeys(10, 15, 30)))
            .bytes());

    assertThat(
            fixture
                .sendRequest(node, request)
                .statisticsByPartition()
                .get(0)
                .getTable(TABLE_ID)
                .rowCount())
        .isEqualTo(-2);
  }

  private List<FindKeys.PartitionResult> findKeys(long loadVersion, int maxMatchCount) {
    FindKeys.Probe probe =
        new FindKeys.Probe(
            createKeys(30, 15, 10),
            List.of(new PartitionContent(0, computeContentId(loadVersion))),
            maxMatchCount);
    FindKeys.Output output = new FindKeys.Output(TABLE_ID, List.of(0), List.of(DataType.BIGINT));
    return fixture
        .sendRequest(
            node,
            new FindKeys(
                TABLE_ID,
                List.of(0),
                List.of(output),
                loadVersion,
                List.of(probe),
                Long.MAX_VALUE,
                null))
        .results();
  }
}
