package dev.cohash.common.vector;

import com.google.common.math.IntMath;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.LongConsumer;

/**
 * Decodes the rows that one encoded batch has in a range, one subrange at a time. The batch is in
 * either form of {@link SplitBatches}. A piece that spans several subranges is divided once.
 */
public final class SubrangeReader {
  /** An input this many times smaller than the largest is divided again, if its pieces differ. */
  private static final int MAX_SIZE_RATIO = 8;

  private final byte[] bytes;
  private final List<Integer> keyIndexes;
  private final HashRange range;
  private final int subrangeCount;
  private final LongConsumer memoryCharge;
  private final int subrangesPerPiece;
  private List<Batch> dividedRows = List.of();
  private long chargedBytes;

  /** {@code memoryCharge} receives each increase of the bytes that decoded rows need. */
  public SubrangeReader(
      byte[] bytes,
      List<Integer> keyIndexes,
      HashRange range,
      int subrangeCount,
      LongConsumer memoryCharge) {
    this.bytes = bytes;
    this.keyIndexes = keyIndexes;
    this.range = range;
    this.subrangeCount = subrangeCount;
    this.memoryCharge = memoryCharge;
    subrangesPerPiece = subrangeCount / countPieces(bytes, range);
  }

  /**
   * Returns the largest subrange count at which no large one of {@code inputs} is divided, and a
   * subrange of all inputs has about {@code minByteCount} decoded bytes or more.
   */
  public static int chooseSubrangeCount(List<byte[]> inputs, HashRange range, long minByteCount) {
    LongSummaryStatistics sizes =
        inputs.stream()
            .mapToLong(input -> SplitBatches.estimateDecodedBytes(input, range))
            .summaryStatistics();
    int pieceCount =
        inputs.stream()
            .filter(
                input ->
                    SplitBatches.estimateDecodedBytes(input, range) * MAX_SIZE_RATIO
                        >= sizes.getMax())
            .mapToInt(input -> countPieces(input, range))
            .min()
            .orElse(1);
    return IntMath.floorPowerOfTwo(Math.clamp(sizes.getSum() / minByteCount, 1, pieceCount));
  }

  /** Returns the rows of a subrange. Each index must be read once, in ascending order. */
  public List<Batch> readSubrange(int subrangeIndex) {
    HashRange subrange = range.getSubrange(subrangeIndex, subrangeCount);
    if (SplitBatches.getRangeCount(bytes) >= subrange.count()) {
      return decodePieces(subrange);
    }
    if (subrangeIndex % subrangesPerPiece == 0) {
      HashRange pieceRange =
          range.getSubrange(subrangeIndex / subrangesPerPiece, subrangeCount / subrangesPerPiece);
      Batch piece = decodePieces(pieceRange).getFirst();
      dividedRows =
          BatchCodec.chargeCopy(
              piece, () -> pieceRange.divideRows(piece, keyIndexes, subrangesPerPiece));
    }
    return List.of(dividedRows.get(subrangeIndex % subrangesPerPiece));
  }

  private List<Batch> decodePieces(HashRange pieceRange) {
    List<byte[]> pieces = SplitBatches.getPieces(bytes, pieceRange);
    // Of a piece that is larger than the range, only the rows in the range are retained.
    long byteCount =
        pieces.stream().mapToLong(Batch::getDecodedByteCount).sum()
            / Math.max(1, range.count() / SplitBatches.getRangeCount(bytes));
    if (byteCount > chargedBytes) {
      memoryCharge.accept(byteCount - chargedBytes);
      chargedBytes = byteCount;
    }
    return pieces.stream().map(Batch::fromBytes).toList();
  }

  private static int countPieces(byte[] bytes, HashRange range) {
    return Math.max(1, SplitBatches.getRangeCount(bytes) / range.count());
  }
}
