package dev.cohash.engine.dimension;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;
import static dev.cohash.engine.column.Chunks.NO_ROW;
import static dev.cohash.engine.dimension.PerfectHashIndex.BUCKETS_PER_PART;
import static dev.cohash.engine.dimension.PerfectHashIndex.computeSlotInPart;
import static dev.cohash.engine.dimension.PerfectHashIndex.reduceHash;

import dev.cohash.common.memory.ArrayAllocator;
import dev.cohash.common.vector.Vector;
import dev.cohash.storage.table.TableSnapshot;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds a {@link PerfectHashIndex}. The first steps list the rows of each part in its slots; each
 * later one chooses the pilots of a part. Equal hashes, and the skew that only equal keys or chosen
 * ones cause, end the build without a result.
 */
final class PerfectHashBuilder implements StepwiseBuilder<KeyIndex> {
  private static final int KEYS_PER_BUCKET = 3;
  private static final int MAX_BUCKET_SIZE = 32;

  private final List<TableColumn> sources;
  private final int rowCount;
  private final ArrayAllocator allocator;
  private final int partCount;
  private final int slotsPerPart;
  private final int[] partSizes;
  private List<KeyColumn> columns = List.of();
  private long[] hashesByOrdinal = {};
  private char[] pilots = {};
  private int[] ordinalsBySlot = {};
  private int nextOrdinal;
  private int nextPart;
  private int lastIndexedOrdinal = NO_ROW;

  PerfectHashBuilder(List<TableColumn> sources, int rowCount, ArrayAllocator allocator) {
    this.sources = sources;
    this.rowCount = rowCount;
    this.allocator = allocator;
    partCount = Math.max(1, Math.ceilDiv(rowCount, KEYS_PER_BUCKET * BUCKETS_PER_PART));
    // The excess is over 20 standard deviations of a part's size.
    slotsPerPart = rowCount / partCount * 5 / 4 + MAX_BUCKET_SIZE;
    partSizes = new int[partCount];
  }

  @Override
  public @Nullable Result<KeyIndex> runStep(TableSnapshot table) {
    if (nextOrdinal < rowCount) {
      return listRows(table) ? null : Result.createEmpty();
    }
    if (lastIndexedOrdinal == NO_ROW || !buildPart(nextPart++)) {
      return Result.createEmpty();
    }
    return nextPart < partCount
        ? null
        : new Result<>(
            new PerfectHashIndex(columns, pilots, slotsPerPart, ordinalsBySlot),
            columns.stream().mapToLong(KeyColumn::countBytes).sum() + countTableBytes());
  }

  private long countTableBytes() {
    return partCount * ((long) slotsPerPart * Integer.BYTES + BUCKETS_PER_PART * Character.BYTES);
  }

  private void allocateArrays() {
    allocator.reserveBytes(countTableBytes() + (long) rowCount * Long.BYTES);
    columns =
        sources.stream()
            .map(source -> KeyColumn.createColumn(source.type(), rowCount, allocator))
            .toList();
    hashesByOrdinal = new long[rowCount];
    pilots = new char[partCount * BUCKETS_PER_PART];
    ordinalsBySlot = new int[ArrayAllocator.checkLength((long) partCount * slotsPerPart)];
  }

  /** Adds the next chunk's rows to their parts; returns false if a part overflows. */
  private boolean listRows(TableSnapshot table) {
    if (nextOrdinal == 0) {
      allocateArrays();
    }
    int count = Math.min(CHUNK_SIZE, rowCount - nextOrdinal);
    long[] hashes = new long[count];
    boolean[] hasNull = new boolean[count];
    for (int index = 0; index < columns.size(); index++) {
      Vector keys = sources.get(index).createReader().readRange(table, nextOrdinal, count);
      columns.get(index).appendRows(keys, nextOrdinal, count, allocator);
      columns.get(index).hashRows(keys, count, hashes);
      for (int row = 0; keys.nulls() != null && row < count; row++) {
        hasNull[row] |= keys.isNull(row);
      }
    }
    System.arraycopy(hashes, 0, hashesByOrdinal, nextOrdinal, count);
    int[] liveOrdinals = new int[count];
    int liveCount = table.selectLiveRows(nextOrdinal, count, liveOrdinals);
    for (int index = 0; index < liveCount; index++) {
      int ordinal = liveOrdinals[index];
      if (!hasNull[ordinal - nextOrdinal]) {
        int part = reduceHash(hashesByOrdinal[ordinal], pilots.length) / BUCKETS_PER_PART;
        if (partSizes[part] == slotsPerPart) {
          return false;
        }
        ordinalsBySlot[part * slotsPerPart + partSizes[part]++] = ordinal;
        lastIndexedOrdinal = ordinal;
      }
    }
    nextOrdinal += count;
    return true;
  }

  /** The keys of one part. Bucket {@code b} has those at {@code bucketStarts[b, b + 1)}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Part(long[] hashes, int[] ordinals, int[] bucketStarts) {}

  /** Assigns slots to the largest buckets first, while most slots are free. */
  private boolean buildPart(int partIndex) {
    Part part = sortByBucket(partIndex);
    int[] starts = part.bucketStarts;
    int maxSize = 0;
    for (int bucket = 0; bucket < BUCKETS_PER_PART; bucket++) {
      maxSize = Math.max(maxSize, starts[bucket + 1] - starts[bucket]);
    }
    if (maxSize > MAX_BUCKET_SIZE) {
      return false;
    }
    int firstSlot = partIndex * slotsPerPart;
    Arrays.fill(ordinalsBySlot, firstSlot, firstSlot + slotsPerPart, lastIndexedOrdinal);
    byte[] usedSlots = new byte[slotsPerPart];
    int[] slots = new int[MAX_BUCKET_SIZE];
    for (int size = maxSize; size > 0; size--) {
      for (int bucket = 0; bucket < BUCKETS_PER_PART; bucket++) {
        if (starts[bucket + 1] - starts[bucket] == size) {
          int pilot = findPilot(part.hashes, starts[bucket], size, usedSlots, slots);
          if (pilot < 0) {
            return false;
          }
          pilots[partIndex * BUCKETS_PER_PART + bucket] = (char) pilot;
          for (int index = 0; index < size; index++) {
            ordinalsBySlot[firstSlot + slots[index]] = part.ordinals[starts[bucket] + index];
          }
        }
      }
    }
    return true;
  }

  private Part sortByBucket(int partIndex) {
    int size = partSizes[partIndex];
    int firstSlot = partIndex * slotsPerPart;
    long[] hashes = new long[size];
    for (int index = 0; index < size; index++) {
      hashes[index] = hashesByOrdinal[ordinalsBySlot[firstSlot + index]];
    }
    Part part = new Part(new long[size], new int[size], new int[BUCKETS_PER_PART + 1]);
    for (long hash : hashes) {
      part.bucketStarts[reduceHash(hash, pilots.length) % BUCKETS_PER_PART]++;
    }
    for (int bucket = 0; bucket < BUCKETS_PER_PART; bucket++) {
      part.bucketStarts[bucket + 1] += part.bucketStarts[bucket];
    }
    for (int index = 0; index < size; index++) {
      int target = --part.bucketStarts[reduceHash(hashes[index], pilots.length) % BUCKETS_PER_PART];
      part.hashes[target] = hashes[index];
      part.ordinals[target] = ordinalsBySlot[firstSlot + index];
    }
    return part;
  }

  /** Returns the first pilot that gives each hash a free slot, and uses those slots; or -1. */
  private int findPilot(long[] hashes, int start, int size, byte[] usedSlots, int[] slots) {
    for (int pilot = 0; pilot <= Character.MAX_VALUE; pilot++) {
      int conflicts = 0;
      for (int index = 0; index < size; index++) {
        slots[index] = computeSlotInPart(hashes[start + index], pilot, slotsPerPart);
        conflicts |= usedSlots[slots[index]];
      }
      if (conflicts == 0) {
        for (int index = 0; index < size; index++) {
          conflicts |= usedSlots[slots[index]];
          usedSlots[slots[index]] = 1;
        }
        if (conflicts == 0) {
          return pilot;
        }
        for (int index = 0; index < size; index++) {
          usedSlots[slots[index]] = 0;
        }
      }
    }
    return -1;
  }
}
