package dev.cohash.engine.aggregate;

import static dev.cohash.engine.fused.Term.applyOperation;
import static dev.cohash.engine.fused.Term.loadParameter;

import com.google.common.math.IntMath;
import dev.cohash.engine.fused.CompiledTerm;
import dev.cohash.engine.fused.Formula;
import dev.cohash.engine.fused.Operation;
import dev.cohash.engine.fused.Term;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * Packs the summands of a row into bit fields of as few longs ("words") as their bounds allow,
 * since an addition to a group's word costs more than all the arithmetic before it. A field holds
 * the summand minus its lower bound, and has room for the sum of {@link #getMaxRowCount} rows. The
 * top field of the first word counts rows.
 */
final class SumLayout {
  /** Leaves several hundred rows between two searches for full slots. */
  private static final int MIN_COUNT_BIT_COUNT = 10;

  private static final int MAX_COUNT_BIT_COUNT = 24;

  private record Field(int wordIndex, int shift, int width, long min) {}

  private final int countBitCount;
  private final Field[] fields;
  private final List<CompiledTerm<long[]>> loops = new ArrayList<>();

  /** Each of {@code summands} has no NULLs, and satisfies {@link #canPack}. */
  SumLayout(List<Formula> summands, int slotCount) {
    int bitCount = MAX_COUNT_BIT_COUNT;
    for (Formula summand : summands) {
      bitCount = Math.min(bitCount, countSpareBits(summand));
    }
    int minBitCount =
        Math.clamp(
            IntMath.log2(2 * slotCount + 1, RoundingMode.CEILING), MIN_COUNT_BIT_COUNT, bitCount);
    int wordCount = countWords(assignFields(summands, minBitCount));
    while (countWords(assignFields(summands, bitCount)) > wordCount) {
      bitCount--;
    }
    countBitCount = bitCount;
    fields = assignFields(summands, bitCount);
    for (int wordIndex = 0; wordIndex < countWords(fields); wordIndex++) {
      loops.add(CompiledTerm.compileToLongs(packWord(summands, wordIndex)));
    }
  }

  static boolean canPack(Formula summand) {
    return countSpareBits(summand) >= MIN_COUNT_BIT_COUNT;
  }

  int getWordCount() {
    return loops.size();
  }

  /** Returns the number of rows whose words may be added. */
  int getMaxRowCount() {
    return (1 << countBitCount) - 1;
  }

  /** Returns whether searching {@code slotCount} slots for full ones costs little per row. */
  boolean suitsSlotCount(int slotCount) {
    return getMaxRowCount() >= 2 * slotCount;
  }

  /** Returns the number of rows in a sum of first words. It grows with that sum. */
  int getRowCount(long firstWord) {
    return (int) (firstWord >>> (Long.SIZE - 1 - countBitCount));
  }

  /** Returns whether all loops are compiled; see {@link CompiledTerm#requestCode}. */
  boolean requestCode(int rowCount) {
    boolean isCompiled = true;
    for (CompiledTerm<long[]> loop : loops) {
      isCompiled &= loop.requestCode(rowCount);
    }
    return isCompiled;
  }

  /** Computes one word of each row of the current chunk. */
  void computeWords(int wordIndex, int rowCount, long[] output) {
    loops.get(wordIndex).computeRows(rowCount, output);
  }

  /** Extracts the row counts from {@code sumCount} sums of first words. */
  void unpackCounts(long[] firstWords, int sumCount, long[] output) {

    for (int index = 0; index < sumCount; index++) {
      output[index] = getRowCount(firstWords[index]);
    }
  }

  /** Extracts the sums of one summand from sums of words, whose row counts are {@code counts}. */
  void unpackSums(int summandIndex, long[][] words, long[] counts, int sumCount, long[] output) {
    Field field = fields[summandIndex];
    long[] input = words[field.wordIndex];
    long mask = (1L << field.width) - 1;
    for (int index = 0; index < sumCount; index++) {
      output[index] = (input[index] >>> field.shift & mask) + counts[index] * field.min;
    }
  }

  private Term packWord(List<Formula> summands, int wordIndex) {
    long addend = wordIndex == 0 ? Long.MIN_VALUE >>> countBitCount : 0;
    List<Term> terms = new ArrayList<>();
    for (int index = 0; index < fields.length; index++) {
      Field field = fields[index];
      if (field.wordIndex == wordIndex) {
        addend -= field.min << field.shift;
        terms.add(
            applyOperation(
                Operation.SHIFT_LEFT, summands.get(index).value(), loadParameter(field.shift)));
      }
    }
    Term word = loadParameter(addend);
    for (Term term : terms) {
      word = applyOperation(Operation.ADD, word, term);
    }
    return word;
  }

  /** Returns by how many bits a sum may exceed the summand and its span, and still be a long. */
  private static int countSpareBits(Formula summand) {
    return Long.numberOfLeadingZeros(Math.abs(summand.min()) | Math.abs(summand.max())) - 2;
  }

  private static int countSpanBits(Formula summand) {
    return Long.SIZE - Long.numberOfLeadingZeros(summand.max() - summand.min() | 1);
  }

  private static int countWords(Field[] fields) {
    return 1 + Arrays.stream(fields).mapToInt(Field::wordIndex).max().orElse(0);
  }

  /** First fit, widest first. */
  private static Field[] assignFields(List<Formula> summands, int countBitCount) {
    Field[] fields = new Field[summands.size()];
    Integer[] order = new Integer[fields.length];
    Arrays.setAll(order, index -> index);
    Arrays.sort(order, Comparator.comparingInt(index -> -countSpanBits(summands.get(index))));
    int[] freeBitCounts = new int[fields.length + 1];
    Arrays.fill(freeBitCounts, Long.SIZE);
    freeBitCounts[0] -= countBitCount + 1;
    for (int index : order) {
      int width = countSpanBits(summands.get(index)) + countBitCount;
      int wordIndex = 0;
      while (freeBitCounts[wordIndex] < width) {
        wordIndex++;
      }
      freeBitCounts[wordIndex] -= width;
      fields[index] =
          new Field(wordIndex, freeBitCounts[wordIndex], width, summands.get(index).min());
    }
    return fields;
  }
}
