package dev.cohash.storage;

import static dev.cohash.storage.RetailRows.CATALOG;
import static dev.cohash.storage.RetailRows.CUSTOMERS;
import static dev.cohash.storage.RetailRows.LINES;
import static dev.cohash.storage.RetailRows.ORDERS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.DistributionKeys;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.Delta;
import dev.cohash.storage.delta.DeltaEncoder;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One customer has 10 orders before its split and 50 after it, each with two lines. */
class SplitKeyFamiliesTest {
  private static final Map<Integer, Batch> CUSTOMER =
      Map.of(CUSTOMERS, createRows(CUSTOMERS, List.of(List.of(1L, "segment", "region"))));

  private final DeltaEncoder regularEncoder = new DeltaEncoder(CATALOG);
  private final DeltaEncoder splitEncoder = new DeltaEncoder(CATALOG, CUSTOMER);

  @Test
  void newChildOfASplitKeyStartsAFamily() {
    assertThat(getMaxLineCount(regularEncoder.encodeDelta(createOrders(10, false)))).isEqualTo(20);
    assertThat(getMaxLineCount(splitEncoder.encodeDelta(createOrders(50, true)))).isEqualTo(2);
  }

  @Test
  void upsertedChildrenOfASplitKeyMayBeOneFamily() {
    Delta delta =
        splitEncoder.encodeDelta(createOrders(10, false), Set.of(ORDERS, LINES), Map.of());
    assertThat(getMaxLineCount(delta)).isEqualTo(20);
  }

  @Test
  void childrenFromBeforeTheSplitRemainOneFamily(@TempDir Path directory) {
    TestLoader loader = new TestLoader();
    try (ReplicaStore store = new ReplicaStore(directory, new TestDisk())) {
      store.setDistributionKeys(DistributionKeys.fromCatalog(CATALOG));
      for (Delta delta :
          List.of(
              regularEncoder.encodeDelta(CUSTOMER),
              regularEncoder.encodeDelta(createOrders(10, false)),
              splitEncoder.encodeDelta(createOrders(50, true)))) {
        loader.loadBatch(store, Map.of(0, List.of(delta)));
      }
      long contentId = loader.getSnapshot(store, 0).getContentId();
      assertThat(
              store
                  .measureStatistics(0, contentId)
                  .orElseThrow()
                  .getTable(LINES)
                  .maxFamilyRowCount())
          .isEqualTo(20);
    }
  }

  private static long getMaxLineCount(Delta delta) {
    return delta.statistics().getTable(LINES).maxFamilyRowCount();
  }

  /** {@code isSpread} tells whether the keys of the orders hash to partition 0. */
  private static Map<Integer, Batch> createOrders(int count, boolean isSpread) {
    List<List<Object>> orders = new ArrayList<>();
    List<List<Object>> lines = new ArrayList<>();
    LongStream.iterate(0, key -> key + 1)
        .filter(key -> isSpread == (computePartition(key) == 0))
        .limit(count)
        .forEach(
            key -> {
              orders.add(List.of(key, 1L, LocalDate.EPOCH, "channel", 0L));
              lines.add(List.of(key, 1L, 0L, 1L, BigDecimal.TEN, BigDecimal.ZERO, 1.0));
              lines.add(List.of(key, 2L, 0L, 1L, BigDecimal.TEN, BigDecimal.ZERO, 1.0));
            });
    return Map.of(ORDERS, createRows(ORDERS, orders), LINES, createRows(LINES, lines));
  }

  private static int computePartition(long key) {
    return PartitionHash.computePartition(
        List.of(DataType.BIGINT), List.of(key), CATALOG.partitionCount());
  }

  private static Batch createRows(int tableId, List<List<Object>> rows) {
    return Batch.fromRows(CATALOG.getTable(tableId).getColumnTypes(), rows);
  }
}
