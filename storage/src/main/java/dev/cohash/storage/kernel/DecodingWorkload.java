package dev.cohash.storage.kernel;

import dev.cohash.common.SimdTiering;
import dev.cohash.storage.file.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Exercises the kernels of this package until {@link #TIERING} enables their SIMD forms. */
public final class DecodingWorkload implements SimdTiering.Workload {
  public static final SimdTiering TIERING = new SimdTiering(DecodingWorkload::new);

  private static final int ROW_COUNT = 256;
  private static final int ROUND_COUNT = 100;

  private final long[] longs = new long[ROW_COUNT + BitUnpacker.ARRAY_PADDING];
  private final long[] pickedLongs = new long[longs.length];
  private final int[] ints = new int[longs.length];
  private final int[] pickedInts = new int[longs.length];
  private final int[] ordinals = new int[ROW_COUNT];
  private final boolean[] nulls = new boolean[ROW_COUNT];
  private final int[][] translations = {new int[3], new int[4], new int[100]};

  /** Compiled code is specific to the class of a segment, so this one is mapped as data is. */
  private final MemorySegment memory;

  private DecodingWorkload() {
    // Mostly runs of equal ordinals, with jumps that no register window covers.
    Arrays.setAll(ordinals, index -> index % 100 == 99 ? -1 : index / 4 + index / 120 * 20);
    try {
      Path file =
          Files.write(
              Files.createTempFile("cohash", ".warm-up"), new byte[longs.length * Long.BYTES]);
      memory = Disk.mapFile(file, Arena.ofAuto());
      Files.delete(file);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Until the tiering switches, the public entry points run the scalar forms. */
  @Override
  public void runKernels(boolean usesSimd) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      int count = round % 10 == 0 ? 1 + round / 10 : ROW_COUNT - round % 3;
      if (usesSimd) {
        runSimd(round % PackedValues.MAX_WIDTH, count, translations[round % translations.length]);
      } else {
        runScalar(round % PackedValues.MAX_WIDTH, count, translations[round % translations.length]);
      }
    }
  }

  private void runSimd(int width, int count, int[] translation) {
    SimdKernels.unpackLongs(memory, width, width, 1, count, longs, 0);
    SimdKernels.unpackInts(memory, width, width, 1, count, ints, 0);
    SimdKernels.translateCodes(translation, ints, 0, count);
    SimdKernels.divideToDoubles(longs, 0, count, 100);
    SimdKernels.findSpan(ordinals, SimdKernels.roundToVectors(count));
    SimdKernels.pickLongs(longs, 0, ordinals, count, pickedLongs);
    SimdKernels.pickInts(ints, 0, ordinals, count, pickedInts);
    SimdKernels.markNullOrdinals(ordinals, count, nulls);
    SimdKernels.clearNullOrdinals(pickedInts, count, nulls);
    SimdKernels.expandBits(0x9E3779B97F4A7C15L * count, nulls, 0);
    if (SimdKernels.SUPPORTS_SELECTIONS) {
      PackedValues values = new PackedValues(memory, width, width, 1, count);
      SimdKernels.selectRange(values, 0, 1, nulls, 0);
      SimdKernels.unpackSelected(values, nulls, 0, pickedInts, 0);
    }
  }

  private void runScalar(int width, int count, int[] translation) {
    BitUnpacker.unpackLongs(memory, width, width, 1, count, longs, 0);
    BitUnpacker.unpackInts(memory, width, width, 1, count, ints, 0);
    BitUnpacker.translateCodes(translation, ints, 0, count);
    BitUnpacker.divideToDoubles(longs, 0, count, 100);
    RowPicker.Span span = RowPicker.findSpan(ordinals, count);
    RowPicker.pickLongs(longs, 0, span, ordinals, count, pickedLongs);
    RowPicker.pickInts(ints, 0, span, ordinals, count, pickedInts);
    RowPicker.markNullOrdinals(ordinals, count, nulls);
    RowPicker.clearNullOrdinals(pickedInts, count, nulls);
    BitUnpacker.markBits(0x9E3779B97F4A7C15L * count, 0, Long.SIZE, nulls, 0);
    // Without SIMD, a selection costs at least a further unpacking.
    BitUnpacker.unpackInts(memory, width, width, 1, count, pickedInts, 0);
  }
}
