package dev.cohash.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AnswerCheckTest {
  private static final ResultTable TRUTH =
      new ResultTable(
          List.of("region", "revenue"),
          List.of(List.of("east", "100.00"), List.of("west", "200.00"), List.of("north", "50.00")));

  @Test
  void detectsAnExactAnswerThatIsOneCentOff() {
    assertThat(
            checkAnswer(true, "f", "east,100.0,100.0,100.0", "west,200,200,200", "north,50,50,50")
                .getViolations())
        .isEmpty();
    assertThat(
            checkAnswer(
                    true, "f", "east,100.01,100.01,100.01", "west,200,200,200", "north,50,50,50")
                .getViolations())
        .singleElement()
        .asString()
        .startsWith("P1");
  }

  @Test
  void detectsAnAbsentGroupWithoutAFlag() {
    assertThat(checkAnswer(false, "f", "east,99,98,102", "west,200,190,210").getViolations())
        .singleElement()
        .asString()
        .startsWith("P5");
    assertThat(checkAnswer(false, "t", "east,99,98,102", "west,200,190,210").getViolations())
        .isEmpty();
  }

  @Test
  void countsAbsentRowsAndOpenBoundsAsInfinitelyWide() {
    AnswerCheck oneAbsent = checkAnswer(false, "t", "east,99,98,102", "west,190,180,196");

    assertThat(oneAbsent.getMedianHalfWidth()).isEqualTo(0.04);
    assertThat(oneAbsent.getIntervalCount()).isEqualTo(2);
    assertThat(oneAbsent.getCoveringIntervalCount()).isEqualTo(1);
    assertThat(checkAnswer(false, "t", "east,99,98,102", "west,190,180,").getMedianHalfWidth())
        .isInfinite();
  }

  @Test
  void matchesASubtotalAndTheGroupOfNullByTheirOrder() {
    AnswerCheck check =
        checkApproximateAnswer(
            parseTable("coupon,n", "a,70", ",30", ",100"),
            "coupon,n,n_low,n_high,_status",
            ",101,95,105,present",
            "a,70,65,75,present",
            ",31,25,35,present");

    assertThat(check.getViolations()).isEmpty();
    assertThat(check.getWrongPresentRowCount()).isZero();
    assertThat(check.getCoveringIntervalCount()).isEqualTo(3);
  }

  @Test
  void countsAWrongBooleanAggregateOnlyInAPresentRow() {
    ResultTable truth = parseTable("promo,has_bulk", "t,t", "f,t");
    String header = "promo,has_bulk,_status";

    AnswerCheck check = checkApproximateAnswer(truth, header, "t,f,uncertain", "f,f,present");

    assertThat(check.getViolations()).isEmpty();
    assertThat(check.getWrongPresentRowCount()).isOne();
    assertThat(checkApproximateAnswer(truth, header, "t,f,uncertain").getViolations()).hasSize(1);
  }

  private static AnswerCheck checkApproximateAnswer(
      ResultTable truth, String header, String... rows) {
    ResultTable table =
        parseTable(
            header
                + ",_answer,_groups_possibly_missing,_partitions_included,_partitions_total,_load_version",
            Stream.of(rows).map(row -> row + ",approximate,f,9,10,1").toArray(String[]::new));
    return new AnswerCheck(new LabeledAnswer(table, false, 9, 10, 1, ""), truth);
  }

  private static ResultTable parseTable(String header, String... rows) {
    return new ResultTable(
        List.of(header.split(",", -1)),
        Stream.of(rows)
            .map(
                row ->
                    Arrays.stream(row.split(",", -1))
                        .map(value -> value.isEmpty() ? null : value)
                        .toList())
            .toList());
  }

  private static AnswerCheck checkAnswer(
      boolean exact, String groupsPossiblyMissing, String... rows) {
    int includedCount = exact ? 10 : 9;
    String label =
        ",%s,present,%s,%d,10,1"
            .formatted(exact ? "exact" : "approximate", groupsPossiblyMissing, includedCount);
    ResultTable table =
        parseTable(
            "region,revenue,revenue_low,revenue_high,_answer,_status,_groups_possibly_missing,_partitions_included,_partitions_total,_load_version",
            Stream.of(rows).map(row -> row + label).toArray(String[]::new));
    return new AnswerCheck(new LabeledAnswer(table, exact, includedCount, 10, 1, ""), TRUTH);
  }
}
