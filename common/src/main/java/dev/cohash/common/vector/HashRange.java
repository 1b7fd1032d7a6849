package dev.cohash.common.vector;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** One of {@code count} equal ranges of the 64-bit hashes; {@code count} is a power of two. */
public record HashRange(int index, int count) {
  public HashRange {
    checkArgument(
        Integer.bitCount(count) == 1 && index >= 0 && index < count,
        "index is %s and count is %s",
        index,
        count);
  }

  /** Returns whether equal values of {@code type} are known to have equal hashes. */
  public static boolean canHash(DataType type) {
    return type.kind() != TypeKind.INTERVAL && type.kind() != TypeKind.ARRAY;
  }

  /** Returns one of {@code subrangeCount} equal parts of this range. */
  public HashRange getSubrange(int subrangeIndex, int subrangeCount) {
    return new HashRange(index * subrangeCount + subrangeIndex, count * subrangeCount);
  }

  /** Returns the rows for which the hash of the columns {@code keyIndexes} is in this range. */
  public Batch selectRows(Batch rows, List<Integer> keyIndexes) {
    int[] rangeIndexes = findIndexes(rows.selectColumns(keyIndexes), count);
    return rows.selectRows(
        IntStream.range(0, rows.rowCount())
            .filter(rowIndex -> rangeIndexes[rowIndex] == index)
            .toArray());
  }

  /** Like {@link #selectRows}, for each of {@code subrangeCount} subranges. */
  List<Batch> divideRows(Batch rows, List<Integer> keyIndexes, int subrangeCount) {
    int[] subrangeIndexes = findIndexes(rows.selectColumns(keyIndexes), count * subrangeCount);
    int firstIndex = index * subrangeCount;
    int[] selection =
        IntStream.range(0, rows.rowCount())
            .filter(rowIndex -> subrangeIndexes[rowIndex] / subrangeCount == index)
            .toArray();
    return new RowPartitioner(
            Arrays.stream(selection)
                .map(rowIndex -> subrangeIndexes[rowIndex] - firstIndex)
                .toArray(),
            subrangeCount)
        .partitionRows(selection.length == rows.rowCount() ? rows : rows.selectRows(selection));
  }

  /** Returns, for each row of {@code keys}, the index of its range among {@code count}. */
  static int[] findIndexes(Batch keys, int count) {
    List<Vector> columns =
        keys.columns().stream()
            .map(
                column ->
                    column instanceof TextVector text ? hashText(text, keys.rowCount()) : column)
            .toList();
    // The seed differs from that of the partitions, so that a root key spreads over all ranges.
    long[] hashes = RowHash.hashRows(new Batch(keys.types(), columns, keys.rowCount()), 1);
    int[] indexes = new int[hashes.length];
    for (int rowIndex = 0; rowIndex < indexes.length; rowIndex++) {
      indexes[rowIndex] = (int) Math.unsignedMultiplyHigh(hashes[rowIndex], count);
    }
    return indexes;
  }

  /** Several times faster than the keyed hash that places text keys in partitions. */
  private static Vector hashText(TextVector text, int rowCount) {
    TextDictionary dictionary = text.dictionary();
    CRC32C checksum = new CRC32C();
    long[] hashes = new long[rowCount];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (!text.isNull(rowIndex)) {
        int start = dictionary.getStart(text.codes()[rowIndex]);
        checksum.reset();
        checksum.update(
            dictionary.getBytes(), start, dictionary.getEnd(text.codes()[rowIndex]) - start);
        hashes[rowIndex] = checksum.getValue();
      }
    }
    return new LongVector(hashes, text.nulls());
  }
}
