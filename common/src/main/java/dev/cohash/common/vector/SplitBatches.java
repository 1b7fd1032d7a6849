package dev.cohash.common.vector;

import com.google.common.math.IntMath;
import dev.cohash.common.memory.ArrayAllocator;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Encodes a large batch as one packed batch per {@link HashRange} of its keys, so that a range can
 * be read without decoding the others.
 *
 * <pre>
 * split = -2:i32 decodedByteCount:i64 pieceCount:i32 offset:i32 per piece and one more, then the pieces
 * </pre>
 */
public final class SplitBatches {
  /** A smaller batch is not worth a second round. A test lowers this with the property. */
  public static final long MIN_BYTE_COUNT = Long.getLong("cohash.minSplitBytes", 4 << 20);

  static final int SPLIT_BATCH = -2;

  private static final int HEADER_BYTES = 16;
  private static final int PIECE_ROW_COUNT = 4096;
  private static final int MAX_PIECE_COUNT = 1024;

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
    List<byte[]> pieces = encodePieces(rows, keyIndexes, pieceCount);
    int offset = HEADER_BYTES + Integer.BYTES * (pieceCount + 1);
    byte[] bytes =
        new byte
            [ArrayAllocator.checkLength(
                offset + pieces.stream().mapToLong(piece -> piece.length).sum())];
    ByteBuffer output = wrapBytes(bytes);
    output.putInt(SPLIT_BATCH).putLong(pieces.stream().mapToLong(Batch::getDecodedByteCount).sum());
    output.putInt(pieceCount).putInt(offset);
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
    if (!isSplit(bytes)) {
      return List.of(range.selectRows(Batch.fromBytes(bytes), keyIndexes));
    }
    int pieceCount = wrapBytes(bytes).getInt(HEADER_BYTES - Integer.BYTES);
    int firstIndex = range.index() * pieceCount / range.count();
    return pieceCount < range.count()
        ? List.of(range.selectRows(decodePiece(bytes, firstIndex), keyIndexes))
        : IntStream.range(firstIndex, firstIndex + pieceCount / range.count())
            .mapToObj(index -> decodePiece(bytes, index))
            .toList();
  }

  private static Batch decodePiece(byte[] bytes, int pieceIndex) {
    ByteBuffer offsets = wrapBytes(bytes).position(HEADER_BYTES + Integer.BYTES * pieceIndex);
    return Batch.fromBytes(Arrays.copyOfRange(bytes, offsets.getInt(), offsets.getInt()));
  }

  private static ByteBuffer wrapBytes(byte[] bytes) {
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
