package dev.cohash.engine.fused;

import static dev.cohash.engine.fused.Term.applyOperation;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class CompiledTermTest {
  private static final int[] VALUES = {-7, 0, 3, Integer.MAX_VALUE};

  @AfterEach
  void restoreTiering() {
    LoopTiering.setEager(false);
  }

  @Test
  void leavesFewRowsToTheInterpreter() {
    LoopTiering.setEager(false);

    assertThat(CompiledTerm.compileToLongs(createRepeatedSquare(3)).requestCode(100_000)).isFalse();
  }

  /** As a tree, this term would have 2^50 nodes. */
  @Test
  void splitsLargeTermWithSharedOperands() {
    LoopTiering.setEager(true);
    long[] expected = Arrays.stream(VALUES).asLongStream().toArray();
    for (int step = 0; step < 50; step++) {
      int addend = step;
      Arrays.setAll(expected, row -> expected[row] * expected[row] + addend);
    }
    CompiledTerm<long[]> term = CompiledTerm.compileToLongs(createRepeatedSquare(50));
    long[] actual = new long[VALUES.length];

    assertThat(term.requestCode(VALUES.length)).isTrue();
    term.computeRows(VALUES.length, actual);

    assertThat(actual).isEqualTo(expected);
  }

  private static Term createRepeatedSquare(int stepCount) {
    Term term = Term.loadInts(() -> VALUES);
    for (int step = 0; step < stepCount; step++) {
      term =
          applyOperation(
              Operation.ADD,
              applyOperation(Operation.MULTIPLY, term, term),
              Term.loadParameter(step));
    }
    return term;
  }
}
