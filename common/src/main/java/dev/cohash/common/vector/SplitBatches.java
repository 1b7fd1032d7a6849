package dev.cohash.common.vector;

import com.google.common.math.IntMath;
import dev.cohash.common.memory.ArrayAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Encodes a large batch as one packed batch per {@link HashRange} of its keys, so that a range can
 * be read without decoding the others. The pieces are {@code pieceCount} consecutive ranges of
 * {@code rangeCount}, from {@code firstIndex} on.
 *
 * <pre>
 * split = -2:i32 decodedByteCount:i64 rangeCount:i32 firstIndex:i32 pieceCount:i32
 *         offset:i32 per piece and one more, then the pieces
 * </pre>
 */
public final class SplitBatches {
  /** A smaller batch is not worth a second round. A test lowers this with the property. */
  public static final long MIN_BYTE_COUNT = Long.getLong("cohash.minSplitBytes", 4 << 20);

  static final int SPLIT_BATCH = -2;

  private static final int RANGE_COUNT_OFFSET = 12;
  private static final int FIRST_INDEX_OFFSET = 16;
  private static final int PIECE_COUNT_OFFSET = 20;
  private static final int HEADER_BYTES = 24;
  private static final int PIECE_ROW_COUNT = 4096;

  /** The largest range count of a merge. Each range decodes and hashes all of a larger piece. */
  private static final int MAX_PIECE_COUNT = 4096;

  private SplitBatches() {}

  /** Returns the split form if {@code rows} is large and has key columns; else the packed form. */
  public static byte[] encodeRows(Batch rows, List<Integer> keyIndexes) {
    if (keyIndexes.isEmpty()
        || rows.rowCount() == 0
        || BatchCodec.countDecodedBytes(rows) < MIN_BYTE_COUNT) {
      return rows.toPackedBytes();
    }
    int pieceCount = IntMath.ceilingPowerOfTwo(Math.ceilDiv(rows.rowCount(), PIECE_ROW_COUNT));
    return splitRows(rows, keyIndexes, Math.min(MAX_PIECE_COUNT, pieceCount));
  }

  /** Returns the split form; {@code pieceCount} is a power of two. */
  public static byte[] splitRows(Batch rows, List<Integer> keyIndexes, int pieceCount) {
    return joinPieces(new HashRange(0, 1), encodePieces(rows, keyIndexes, pieceCount));
  }

  /** Returns the split form of {@code pieces}, the encoded rows of each subrange of a range. */
  public static byte[] joinPieces(HashRange range, List<byte[]> pieces) {
    int pieceCount = pieces.size();
    HashRange firstRange = range.getSubrange(0, pieceCount);
    int offset = HEADER_BYTES + Integer.BYTES * (pieceCount + 1);
    byte[] bytes =
        new byte
            [ArrayAllocator.checkLength(
                offset + pieces.stream().mapToLong(piece -> piece.length).sum())];
    ByteBuffer output = wrapBytes(bytes);
    output.putInt(SPLIT_BATCH).putLong(pieces.stream().mapToLong(Batch::getDecodedByteCount).sum());
    output.putInt(firstRange.count()).putInt(firstRange.index()).putInt(pieceCount).putInt(offset);
    for (byte[] piece : pieces) {
      offset += piece.length;
      output.putInt(offset);
    }
    pieces.forEach(output::put);
    return bytes;
  }

  public static boolean isSplit(byte[] bytes) {
    return bytes.length > 0 && wrapBytes(bytes).getInt() == SPLIT_BATCH;
  }

  /** Returns a packed batch for each of {@code pieceCount} ranges. */
  public static List<byte[]> encodePieces(Batch rows, List<Integer> keyIndexes, int pieceCount) {
    int[] pieceIndexes = HashRange.findIndexes(rows.selectColumns(keyIndexes), pieceCount);
    return BatchCodec.chargeCopy(
        rows,
        () ->
            new RowPartitioner(pieceIndexes, pieceCount)
                .partitionRows(rows).stream().map(Batch::toPackedBytes).toList());
  }

  /** Returns the rows in {@code range} of a result of {@link #encodeRows}, in either form. */
  public static List<Batch> decodeRange(byte[] bytes, List<Integer> keyIndexes, HashRange range) {
    List<Batch> pieces = getPieces(bytes, range).stream().map(Batch::fromBytes).toList();
    return getRangeCount(bytes) < range.count()
        ? List.of(range.selectRows(pieces.getFirst(), keyIndexes))
        : pieces;
  }

  /** Returns the number of ranges of which each piece is one; 1 unless {@code bytes} is split. */
  static int getRangeCount(byte[] bytes) {
    return isSplit(bytes) ? wrapBytes(bytes).getInt(RANGE_COUNT_OFFSET) : 1;
  }

  /** Returns about the decoded size of the rows in {@code range}, if their hashes are uniform. */
  static long estimateDecodedBytes(byte[] bytes, HashRange range) {
    int pieceCount = isSplit(bytes) ? wrapBytes(bytes).getInt(PIECE_COUNT_OFFSET) : 1;
    return Batch.getDecodedByteCount(bytes) * (getRangeCount(bytes) / pieceCount) / range.count();
  }

  /** Returns the encoded batches that overlap {@code range}, in either form. */
  static List<byte[]> getPieces(byte[] bytes, HashRange range) {
    if (!isSplit(bytes)) {
      return List.of(bytes);
    }
    ByteBuffer input = wrapBytes(bytes);
    int rangeCount = getRangeCount(bytes);
    int start =
        (int) ((long) range.index() * rangeCount / range.count())
            - input.getInt(FIRST_INDEX_OFFSET);
    int count = Math.max(1, rangeCount / range.count());
    Objects.checkFromIndexSize(start, count, input.getInt(PIECE_COUNT_OFFSET));
    return IntStream.range(start, start + count)
        .map(index -> HEADER_BYTES + Integer.BYTES * index)
        .mapToObj(
            position ->
                Arrays.copyOfRange(
                    bytes, input.getInt(position), input.getInt(position + Integer.BYTES)))
        .toList();
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
