package dev.cohash.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.vector.Batch;
import dev.cohash.storage.partition.PartitionSnapshot;
import dev.cohash.storage.table.ParentReader;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Checks the bucket of every live row of a bucketed snapshot. */
final class BucketAssertions {
  private BucketAssertions() {}

  /** {@code storedRows} holds the rows of each table by ordinal. */
  static void assertBuckets(
      PartitionSnapshot snapshot,
      ModelPartition model,
      Map<Integer, List<List<Object>>> storedRows) {
    for (Table table : model.getCatalog().tables()) {
      TableSnapshot stored = snapshot.getTable(table.id());
      ForeignKey parentKey = ModelPartition.findParentKey(table);
      int[] buckets = readBuckets(stored);
      int[] parentBuckets =
          parentKey == null ? null : readBuckets(snapshot.getTable(parentKey.referencedTableId()));
      int[] parents =
          parentKey == null ? null : new ParentReader().readRange(stored, 0, buckets.length);
      int[] expected = buckets.clone();
      for (int ordinal = 0; ordinal < buckets.length; ordinal++) {
        List<Object> row = storedRows.get(table.id()).get(ordinal);
        if (stored.isDeleted(ordinal)) {
          continue;
        }
        if (parentKey != null
            && parents[ordinal] >= 0
            && !model.hasSpreadChildren(row.get(parentKey.columnIndexes().getFirst()))) {
          expected[ordinal] = parentBuckets[parents[ordinal]];
        } else if (!table.primaryKey().isEmpty()) {
          Batch key =
              Batch.fromRows(table.getColumnTypes(), List.of(row))
                  .selectColumns(table.primaryKey());
          expected[ordinal] = PartitionHash.getBucket(PartitionHash.hashKeys(key)[0]);
        }
      }
      assertThat(buckets).as("buckets of table %d", table.id()).isEqualTo(expected);
      for (int segment = 0;
          stored.isSortedByParentInBuckets() && segment < stored.getSegmentCount();
          segment++) {
        for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
          assertThat(
                  Arrays.copyOfRange(
                      parents,
                      stored.getBucketStart(segment, bucket),
                      stored.getBucketStart(segment, bucket + 1)))
              .isSorted();
        }
      }
    }
  }

  /** Returns the bucket of each ordinal. */
  static int[] readBuckets(TableSnapshot table) {
    int[] buckets = new int[table.getOrdinalCount()];
    for (int segment = 0; segment < table.getSegmentCount(); segment++) {
      assertThat(table.getBucketStart(segment, 0)).isEqualTo(table.getSegmentStart(segment));
      assertThat(table.getBucketStart(segment, Buckets.COUNT))
          .isEqualTo(table.getSegmentStart(segment + 1));
      for (int bucket = 0; bucket < Buckets.COUNT; bucket++) {
        Arrays.fill(
            buckets,
            table.getBucketStart(segment, bucket),
            table.getBucketStart(segment, bucket + 1),
            bucket);
      }
    }
    return buckets;
  }
}
