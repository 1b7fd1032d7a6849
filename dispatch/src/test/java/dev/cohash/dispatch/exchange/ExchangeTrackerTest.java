package dev.cohash.dispatch.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExchangeTrackerTest {
  private static final List<List<Integer>> CELLS = List.of(List.of(0));
  private static final ExchangeUnit UNIT = SimulatedRows.createUnit(0, 0, 100);

  @Test
  void acceptsOnlyDisjointWritersOfTheOpenGeneration() {
    ExchangeTracker<String> tracker = new ExchangeTracker<>(1, 2, true);
    Generation replaced = tracker.startGeneration(CELLS);
    Generation generation = tracker.startGeneration(CELLS);
    WriterReceipt first = createReceipt(generation, UNIT);
    WriterReceipt second = createReceipt(generation, SimulatedRows.createUnit(0, 100, 128));
    assertThat(tracker.acceptReceipt(createReceipt(replaced, UNIT))).isFalse();
    assertThat(tracker.acceptReceipt(first)).isTrue();
    assertThat(tracker.acceptReceipt(first)).isFalse();
    assertThat(
            tracker.acceptReceipt(createReceipt(generation, SimulatedRows.createUnit(0, 99, 128))))
        .isFalse();
    assertThat(tracker.acceptReceipt(second)).isTrue();
    assertThat(tracker.commitGeneration()).containsExactly(List.of(first, second));
    assertThat(tracker.acceptReceipt(createReceipt(generation, SimulatedRows.createUnit(1, 0, 1))))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true, 100, true", "true, 99, false", "false, 100, false"})
  void earlierResultsSurviveOnlyARerunWithTheSameRows(
      boolean isDeterministic, int endBucket, boolean isValid) {
    ExchangeTracker<String> tracker = new ExchangeTracker<>(1, 3, isDeterministic);
    Generation first = commitUnit(tracker, UNIT);
    assertThat(tracker.acceptResult(first.id(), 0, "early")).isTrue();
    assertThat(tracker.acceptResult(first.id(), 0, "duplicate")).isFalse();
    Generation second = commitUnit(tracker, SimulatedRows.createUnit(0, 0, endBucket));
    assertThat(second.rangeIndexes()).isEqualTo(isDeterministic ? List.of(1, 2) : List.of(0, 1, 2));
    assertThat(tracker.acceptResult(first.id(), 1, "late")).isEqualTo(isValid);
    assertThat(tracker.acceptResult(second.id(), 2, "rerun")).isTrue();
    assertThat(tracker.getResults().values())
        .containsExactlyElementsOf(isValid ? List.of("early", "late", "rerun") : List.of("rerun"));
    assertThat(tracker.isComplete()).isEqualTo(isValid);
  }

  @Test
  void routesLoadNodesOfUnequalCellsEqually() {
    List<List<Integer>> cells = List.of(List.of(0, 1, 2), List.of(3), List.of(4, 5));
    Generation generation = new ExchangeTracker<String>(-7, 12, true).startGeneration(cells);
    assertThat(generation.computeRoutes())
        .map(Generation.Route::consumerId)
        .containsExactlyInAnyOrder(0, 0, 1, 1, 2, 2, 3, 3, 4, 4, 5, 5);
  }

  private static Generation commitUnit(ExchangeTracker<String> tracker, ExchangeUnit unit) {
    Generation generation = tracker.startGeneration(CELLS);
    WriterReceipt receipt = createReceipt(generation, unit);
    assertThat(tracker.acceptReceipt(receipt)).isTrue();
    assertThat(tracker.commitGeneration()).containsExactly(List.of(receipt));
    return generation;
  }

  private static WriterReceipt createReceipt(Generation generation, ExchangeUnit unit) {
    return new WriterReceipt(generation.id(), 0, 0, unit.id(), List.of(unit), List.of(0L));
  }
}
