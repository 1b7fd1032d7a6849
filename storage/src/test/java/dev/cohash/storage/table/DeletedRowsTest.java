package dev.cohash.storage.table;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.storage.file.Bitmap;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.PageChecksums;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares stored and heap sets of every density with a {@link BitSet}. */
class DeletedRowsTest {
  static IntStream listSeeds() {
    return IntStream.range(0, 40);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void matchesBitSet(int seed) {
    Random random = new Random(seed);
    int rowCount = 1 + random.nextInt(1 << (3 + seed % 16));
    BitSet expected = new BitSet();
    List<DeletionSet> sets = new ArrayList<>();
    for (int count = random.nextInt(4); count > 0; count--) {
      Bitmap rows = deleteRandomRows(expected, rowCount, random);
      if (!rows.isEmpty()) {
        sets.add(storeSet(rows));
      }
    }
    DeletedRows deleted = new DeletedRows(sets, deleteRandomRows(expected, rowCount, random));
    Bitmap copy = deleted.copyToBitmap();
    Bitmap complement = copy.computeComplement(rowCount);
    for (int trial = 0; trial < 300; trial++) {
      int start = random.nextInt(rowCount) & (random.nextBoolean() ? -1 : -Long.SIZE);
      int count = random.nextInt(Math.min(rowCount - start, 1 << random.nextInt(18)) + 1);
      BitSet range = expected.get(start, start + count);
      long[] words = random.longs(Math.ceilDiv(count, Long.SIZE)).toArray();
      assertThat(deleted.readMask(start, count, words)).isEqualTo(range.cardinality());
      assertThat(BitSet.valueOf(words)).isEqualTo(range);
      assertThat(deleted.countRows(start, start + count)).isEqualTo(range.cardinality());
      assertThat(complement.countBits(start, start + count)).isEqualTo(count - range.cardinality());
      assertThat(copy.findSetBit(start, start + count))
          .isEqualTo(range.isEmpty() ? -1 : start + range.nextSetBit(0));
    }
    assertThat(complement.findSetBit(rowCount)).isEqualTo(-1);
  }

  /** Returns ranges of rows that {@code deleted} lacked, and adds them to it. */
  private static Bitmap deleteRandomRows(BitSet deleted, int rowCount, Random random) {
    Bitmap rows = new Bitmap();
    int rangeCount = random.nextInt(1 << random.nextInt(13));
    int maxLength = 1 + (rowCount >> random.nextInt(12)) / (1 + rangeCount);
    for (; rangeCount > 0; rangeCount--) {
      int start = random.nextInt(rowCount);
      IntStream.range(start, Math.min(rowCount, start + 1 + random.nextInt(maxLength)))
          .filter(row -> !deleted.get(row))
          .forEach(
              row -> {
                deleted.set(row);
                rows.setBit(row);
              });
    }
    return rows;
  }

  private static DeletionSet storeSet(Bitmap rows) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ByteOutput output = new ByteOutput(bytes, "a set")) {
      DeletionSet.writeSet(rows, output);
      output.flushBuffer();
    }
    assertThat((long) bytes.size()).isEqualTo(DeletionSet.measureBytes(rows));
    MemorySegment memory = MemorySegment.ofArray(bytes.toByteArray());
    return new DeletionSet(
        memory, PageChecksums.computeChecksums(false, memory, 0, "a set", _ -> {}));
  }
}
