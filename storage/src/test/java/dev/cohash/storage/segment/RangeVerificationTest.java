package dev.cohash.storage.segment;

import static dev.cohash.storage.segment.PackedLongs.BLOCK_ROW_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.TextVector;
import dev.cohash.storage.file.ByteOutput;
import dev.cohash.storage.file.Bytes;
import dev.cohash.storage.file.CorruptDataException;
import dev.cohash.storage.file.PageChecksums;
import dev.cohash.storage.kernel.BitUnpacker;
import java.io.ByteArrayOutputStream;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A read verifies every page on which its result depends, for any alignment of the pages. */
class RangeVerificationTest {
  private static final int PAGE_SIZE = 8192;
  private static final int ALIGNMENT_STEP = 3;
  private static final int ROW_COUNT = 3 * BLOCK_ROW_COUNT;

  /** The last stride is too long for verification by range. */
  private static final int[] ROW_STRIDES = {1, 20, 200, 700};

  private record TextColumn(PackedLongs codes, TextEntries entries) {}

  private final byte[] stream = writeStream();

  @Test
  void decodeLongsVerifiesHeadersAndValues() {
    assertDetectsCorruption(
        (column, rows) -> {
          int count = (int) (rows[rows.length - 1] - rows[0]) + 1;
          long[] values = new long[count + BitUnpacker.ARRAY_PADDING];
          column.codes().decodeLongs((int) rows[0], count, values, 0, new BoundsBuilder());
          return Arrays.copyOf(values, count);
        });
  }

  @Test
  void translateIndexesVerifiesValuesAndNullFlags() {
    assertDetectsCorruption(RangeVerificationTest::readCodes);
  }

  @Test
  void locateEntriesVerifiesTheCopiedBytes() {
    assertDetectsCorruption(
        (column, rows) -> {
          long[] positions = readCodes(column, rows);
          int[] lengths = new int[rows.length];
          column.entries().locateEntries(positions, 0, rows.length, lengths);
          int[] offsets = new int[rows.length + 1];
          for (int row = 0; row < rows.length; row++) {
            offsets[row + 1] = offsets[row] + lengths[row];
          }
          byte[] bytes = new byte[offsets[rows.length] + TextEntries.TARGET_PADDING];
          column.entries().copyEntries(positions, 0, rows.length, offsets, bytes);
          return Arrays.copyOf(bytes, offsets[rows.length]);
        });
  }

  /** Zeroes each page in turn; {@code reader} must throw or return its original result. */
  private void assertDetectsCorruption(BiFunction<TextColumn, long[], Object> reader) {
    Random random = new Random(1);
    byte[] original = new byte[PAGE_SIZE + stream.length];
    System.arraycopy(stream, 0, original, PAGE_SIZE, stream.length);
    byte[] bytes = original.clone();
    for (int alignment = 0; alignment < PAGE_SIZE; alignment += ALIGNMENT_STEP) {
      TextColumn column = openColumn(bytes, alignment);
      long[] rows = selectRows(random);
      Object expected = reader.apply(column, rows);
      int detectionCount = 0;
      for (int start = alignment; start < bytes.length; start += PAGE_SIZE) {
        int end = Math.min(start + PAGE_SIZE, bytes.length);
        Arrays.fill(bytes, start, end, (byte) 0);
        try {
          Object actual = PageChecksums.runRead(() -> reader.apply(column, rows));
          assertThat(actual).as("result with a zeroed page at %d", start).isEqualTo(expected);
        } catch (CorruptDataException exception) {
          detectionCount++;
        }
        System.arraycopy(original, start, bytes, start, end - start);
      }
      assertThat(detectionCount).as("detections at alignment %d", alignment).isPositive();
    }
  }

  private static long[] selectRows(Random random) {
    int stride = ROW_STRIDES[random.nextInt(ROW_STRIDES.length)];
    return LongStream.iterate(
            random.nextInt(ROW_COUNT), row -> row < ROW_COUNT, row -> row + stride)
        .limit(random.nextInt(1, 20))
        .toArray();
  }

  private static long[] readCodes(TextColumn column, long[] rows) {
    long[] codes = rows.clone();
    column.codes().translateIndexes(codes, 0, codes.length);
    return codes;
  }

  /** In {@code bytes}, pages start at {@code alignment} and the stream at {@link #PAGE_SIZE}. */
  private static TextColumn openColumn(byte[] bytes, int alignment) {
    MemorySegment memory = MemorySegment.ofArray(bytes);
    PageChecksums pages =
        PageChecksums.computeChecksums(
            false, memory.asSlice(alignment), (long) alignment - PAGE_SIZE, "run", _ -> {});
    MemorySegment run = memory.asSlice(PAGE_SIZE);
    long end = run.byteSize() - Integer.BYTES;
    int entryCount = run.get(Bytes.INT, end);
    PackedLongs codes = new PackedLongs(run, pages, end, ROW_COUNT, true);
    PackedLongs offsets = new PackedLongs(run, pages, codes.getHeadersOffset(), entryCount, false);
    return new TextColumn(codes, new TextEntries(run, pages, offsets, entryCount));
  }

  private static byte[] writeStream() {
    List<List<String>> rows =
        IntStream.range(0, ROW_COUNT)
            .mapToObj(row -> List.of(row + "x".repeat(row % 50 == 0 ? 300 : row % 40)))
            .toList();
    TextVector texts =
        (TextVector) Batch.fromRows(List.of(DataType.TEXT), rows).columns().getFirst();
    boolean[] nulls = new boolean[ROW_COUNT];
    for (int row = 0; row < ROW_COUNT; row += 3) {
      nulls[row] = true;
    }
    TextVector vector = new TextVector(texts.codes(), nulls, texts.dictionary());
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ByteOutput output = new ByteOutput(bytes, "run")) {
      TextWriter textWriter = new TextWriter(output, 0, ROW_COUNT);
      PackedLongsWriter codeWriter = new PackedLongsWriter(output, 0);
      long[] codes = new long[ROW_COUNT];
      for (int start = 0; start < ROW_COUNT; start += BLOCK_ROW_COUNT) {
        textWriter.encodeRows(vector, start, BLOCK_ROW_COUNT, codes, start);
        codeWriter.writeBlock(codes, nulls, start, BLOCK_ROW_COUNT);
      }
      textWriter.finishText(codeWriter);
      output.flushBuffer();
    }
    return bytes.toByteArray();
  }
}
