package dev.cohash.storage;

import static dev.cohash.storage.RetailRows.CATALOG;
import static dev.cohash.storage.RetailRows.CUSTOMERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.DeltaEncoder;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A partition that has several rows with one primary key, as after an unchecked discard. */
class RepeatedKeyTest {
  @Test
  void deletionThatRepeatsAKeyRemovesAllItsRows(@TempDir Path directory) {
    Batch rows =
        Batch.fromRows(
            CATALOG.getTable(CUSTOMERS).getColumnTypes(),
            List.of(List.of(1L, "segment", "region"), List.of(2L, "segment", "region")));
    Batch keys = rows.selectColumns(List.of(0)).selectRows(new int[] {0, 0});
    DeltaEncoder encoder = new DeltaEncoder(CATALOG);
    TestLoader loader = new TestLoader();
    try (ReplicaStore store = new ReplicaStore(directory, new TestDisk())) {
      for (int copyIndex = 0; copyIndex < 3; copyIndex++) {
        loader.loadBatch(store, Map.of(0, List.of(encoder.encodeDelta(Map.of(CUSTOMERS, rows)))));
      }
      loader.loadBatch(
          store,
          Map.of(0, List.of(encoder.encodeDelta(Map.of(), Set.of(), Map.of(CUSTOMERS, keys)))));
      assertThat(loader.getSnapshot(store, 0).getStatistics().getTable(CUSTOMERS).rowCount())
          .isEqualTo(3);
    }
  }
}
