package dev.cohash.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.partition.BucketPolicy;
import dev.cohash.storage.replica.PartitionImport;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rows of two tables without a primary key differ only in the column that a purge erases. */
class ErasedHashColumnTest {
  private static final int PARENTS = 1;
  private static final int ROOTS = 2;
  private static final int ORPHANS = 3;
  private static final int ROW_COUNT = 2_000;
  private static final ForeignKey PARENT_KEY = new ForeignKey(List.of(1), PARENTS);
  private static final Catalog CATALOG =
      new Catalog(
          1,
          List.of(
              createTable(PARENTS, List.of(0), List.of(), new Distribution.Hashed(List.of(0))),
              createTable(ROOTS, List.of(), List.of(), new Distribution.Hashed(List.of(0, 1))),
              createTable(
                  ORPHANS, List.of(), List.of(PARENT_KEY), new Distribution.Colocated(PARENT_KEY))),
          List.of());
  private static final Map<Integer, Set<Integer>> DROPPED_COLUMNS =
      Map.of(ROOTS, Set.of(0), ORPHANS, Set.of(0));

  @TempDir Path directory;
  private final TestLoader loader = new TestLoader();

  @Test
  void keepsBucketsInLaterRewrites() {
    try (ReplicaStore store = openStore(1)) {
      loadRows(store);
      int[] rootBuckets = readBuckets(store, ROOTS);
      int[] orphanBuckets = readBuckets(store, ORPHANS);

      purgeTwice(store);

      assertThat(readBuckets(store, ROOTS)).isEqualTo(rootBuckets);
      assertThat(readBuckets(store, ORPHANS)).isEqualTo(orphanBuckets);
    }
  }

  @Test
  void spreadsRowsThatGetBucketsAfterThePurge() {
    try (ReplicaStore store = openStore(Long.MAX_VALUE)) {
      loadRows(store);
      purgeTwice(store);
    }
    try (ReplicaStore store = openStore(1)) {
      store.compactReplicas();
      assertRowsSpread(store);
    }
  }

  /** Release 0.4.0 exported the fixture after {@link #loadRows} and {@link #purgeTwice}. */
  @Test
  void repairsBucketsThatFormatVersion4Collapsed() throws IOException {
    try (ReplicaStore store = openStore(1)) {
      loadRows(store);
      store.dropPartitions(Set.of(0));
      try (InputStream fixture = getClass().getResourceAsStream("collapsed-buckets-v4.data");
          PartitionImport copy = store.beginImport(0)) {
        copy.appendBytes(fixture.readAllBytes());
        copy.finishImport();
      }
      assertThat(Arrays.stream(readBuckets(store, ROOTS)).distinct()).hasSize(1);

      store.compactReplicas();

      assertRowsSpread(store);
    }
  }

  private ReplicaStore openStore(long minBucketedRowCount) {
    return new ReplicaStore(directory, new TestDisk(), new BucketPolicy(minBucketedRowCount));
  }

  private void loadRows(ReplicaStore store) {
    Batch rows =
        Batch.fromRows(
            List.of(DataType.BIGINT, DataType.BIGINT),
            LongStream.range(0, ROW_COUNT)
                .mapToObj(value -> Arrays.<Object>asList(value, null))
                .toList());
    Map<Integer, Batch> rowsByTableId = Map.of(PARENTS, rows, ROOTS, rows, ORPHANS, rows);
    loader.loadBatch(
        store, Map.of(0, List.of(new DeltaEncoder(CATALOG).encodeDelta(rowsByTableId))));
  }

  /** The second purge rewrites the partition for a column of another table. */
  private static void purgeTwice(ReplicaStore store) {
    store.purgeReplicas(1, DROPPED_COLUMNS);
    store.purgeReplicas(1, Map.of(PARENTS, Set.of(1)));
  }

  private void assertRowsSpread(ReplicaStore store) {
    for (int tableId : DROPPED_COLUMNS.keySet()) {
      assertThat(Arrays.stream(readBuckets(store, tableId)).distinct()).hasSize(128);
    }
  }

  private int[] readBuckets(ReplicaStore store, int tableId) {
    return BucketAssertions.readBuckets(loader.getSnapshot(store, 0).getTable(tableId));
  }

  private static Table createTable(
      int id, List<Integer> primaryKey, List<ForeignKey> foreignKeys, Distribution distribution) {
    return new Table(
        id,
        "t" + id,
        TestSchema.createColumns(primaryKey.size(), DataType.BIGINT, DataType.BIGINT),
        primaryKey,
        foreignKeys,
        distribution);
  }
}
