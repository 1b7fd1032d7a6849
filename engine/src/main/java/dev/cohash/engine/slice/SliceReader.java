package dev.cohash.engine.slice;

import static com.google.common.base.Preconditions.checkState;

import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.Chunks;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.ChunkReader;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes {@link EncodedRows}, and combines small slices into one chunk. */
final class SliceReader implements ChunkReader {
  /** A chunk of long values ends after this many encoded bytes. */
  private static final int MAX_CHUNK_BYTES = 1 << 20;

  private final EncodedRows rows;
  private final ExecutionLimits limits;
  private final Iterator<byte[]> blocks;
  private final List<ColumnDecoder> decoders;
  private SliceCursor cursor = new SliceCursor(new byte[0]);
  private boolean hasUnreadSlice;

  SliceReader(EncodedRows rows, ExecutionLimits limits) {
    this.rows = rows;
    this.limits = limits;
    blocks = rows.blocks().iterator();
    decoders = rows.types().stream().map(type -> new ColumnDecoder(type, limits)).toList();
  }

  @Override
  public @Nullable Batch readChunk() {
    limits.checkCancellation();
    decoders.forEach(ColumnDecoder::clearRows);
    int rowCount = 0;
    long byteCount = 0;
    while (byteCount < MAX_CHUNK_BYTES
        && findSlice()
        && rowCount + cursor.getRowCount() <= Chunks.CHUNK_SIZE) {
      for (ColumnDecoder decoder : decoders) {
        decoder.decodeColumn(cursor);
      }
      rowCount += cursor.getRowCount();
      byteCount += cursor.getByteCount();
      hasUnreadSlice = false;
    }
    return rowCount == 0
        ? null
        : new Batch(
            rows.types(), decoders.stream().map(ColumnDecoder::getVector).toList(), rowCount);
  }

  /** Moves to the first unread slice that is not rejected; returns false if there is none. */
  private boolean findSlice() {
    while (!hasUnreadSlice) {
      if (cursor.nextSlice()) {
        checkState(
            cursor.getRowCount() <= Chunks.CHUNK_SIZE, "a slice has %s rows", cursor.getRowCount());
        hasUnreadSlice = !rows.rejectedTags().contains(cursor.getWriterTag());
      } else if (blocks.hasNext()) {
        cursor = new SliceCursor(blocks.next());
      } else {
        return false;
      }
    }
    return true;
  }
}
