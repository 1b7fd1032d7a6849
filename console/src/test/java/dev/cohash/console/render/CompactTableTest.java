package dev.cohash.console.render;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.query.AnswerLayout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CompactTableTest {
  private static final String LABEL_NAMES =
      " _answer _status _groups_possibly_missing _partitions_included _partitions_total _load_version _percent_included";

  @Test
  void foldsBoundsOfColumnsThatShareAName() {
    CompactTable table =
        createTable(
            "11:",
            "sum sum sum_low sum_high sum_low_2 sum_high_2",
            "present",
            "10",
            "50",
            "8",
            "12",
            "45",
            "55");

    assertThat(table.rows().getFirst().cells()).containsExactly("10 ± 2", "50 ± 5");
  }

  @Test
  void foldsBoundsOfAggregatesThatAreNamedLikeBounds() {
    CompactTable table =
        createTable(
            "111:",
            "p p_low p_high p_low_1 p_high_1 p_low_low p_low_high p_high_low p_high_high",
            "present",
            "20",
            "10",
            "30",
            "19",
            "21",
            "8",
            "12",
            "27",
            "33");

    assertThat(table.rows().getFirst().cells()).containsExactly("20 ± 1", "10 ± 2", "30 ± 3");
  }

  @Test
  void keepsStoredColumnsThatAreNamedLikeBounds() {
    CompactTable table =
        createTable("000:", "price price_low price_high", "present", "20", "10", "30");

    assertThat(table.rows().getFirst().cells()).containsExactly("20", "10", "30");
  }

  @Test
  void foldsTheBoundsOfAnAggregateThatIsNamedLikeItsKey() {
    CompactTable table = createTable("01:", "n n n_low n_high", "present", "99", "10", "8", "12");

    assertThat(table.rows().getFirst().cells()).containsExactly("99", "10 ± 2");
  }

  @Test
  void showsAnUnknownValueAsNeitherNullNorZero() {
    CompactTable table =
        createTable("01:", "key n n_low n_high", "possibly_missing", "7", null, null, null);

    assertThat(table.rows())
        .containsExactly(new CompactTable.Row("possibly_missing", List.of("7", "?")));
  }

  @Test
  void keepsEveryColumnWithoutTheLabelNotice() {
    CompactTable table = createTable(null, "n n_low n_high", "present", "10", "8", "12");

    assertThat(table.columns()).hasSize(10);
  }

  @Test
  void summaryStatesTheShareOfPartitionsThatWereReadInPart() {
    String notice =
        "approximate answer: 8 of 8 partitions at load version 1 (2 late); 81% of the data is included; intervals are at 95% confidence";

    assertThat(Label.findLabel(List.of(notice), AnswerLayout.EMPTY).formatSummary())
        .isEqualTo("81% of the data, from 8 of 8 partitions (2 late) · load version 1");
    assertThat(createLabel(":").formatSummary()).startsWith("4 of 8 partitions");
  }

  private static Label createLabel(String layout) {
    return new Label("approximate", 4, 8, 1, 50, "4 down", true, AnswerLayout.parseText(layout));
  }

  private static CompactTable createTable(
      String layout, String names, String status, String... values) {
    List<String> row = new ArrayList<>(Arrays.asList(values));
    row.addAll(List.of("approximate", status, "t", "4", "8", "1", "50"));
    List<TextResult.Column> columns =
        Stream.of((names + LABEL_NAMES).split(" ", -1))
            .map(name -> new TextResult.Column(name, true))
            .toList();
    return CompactTable.fromResult(
        new TextResult(columns, List.of(row), layout == null ? null : createLabel(layout)));
  }
}
