package dev.cohash.console.render;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.AnswerLayout;
import dev.cohash.common.query.AnswerLayout.ColumnKind;
import dev.cohash.common.query.MissingReason;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LabelTest {
  @ParameterizedTest
  @CsvSource({
    "KEY, DOWN, true, true",
    "MEASURE, DOWN, true, false",
    "MEASURE, SAMPLED, true, true",
    "MEASURE, SAMPLED, false, false",
    "LABEL, SAMPLED, true, false"
  })
  void distinguishesAPartialListFromAnEstimate(
      ColumnKind kind, MissingReason reason, boolean mayLackGroups, boolean expected) {
    String reasons = MissingReason.formatCounts(Map.of(reason, 1), true);
    AnswerLayout layout = new AnswerLayout(List.of(ColumnKind.KEY, kind), List.of());

    assertThat(
            new Label("approximate", 3, 4, 1, 2, reasons, mayLackGroups, layout).listsRowsInPart())
        .isEqualTo(expected);
  }
}
