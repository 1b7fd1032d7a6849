package dev.cohash.system.estimation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.bench.check.AnswerCheck;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.query.MissingReason;
import dev.cohash.common.type.DataType;
import dev.cohash.demo.client.LabeledAnswer;
import dev.cohash.demo.client.ResultTable;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every partition with a costly customer is cut off if it starts, and otherwise merely late. */
final class CutOffPartitionTest {
  private static final int PARTITION_COUNT = 1000;
  private static final int DRAW_COUNT = 100;

  @TempDir private Path directory;

  /** Each customer has 10 sales, of which all match for a costly one and few for any other. */
  @ParameterizedTest(name = "{0} costly customers, {1}% started")
  @CsvSource({"15, 50", "15, 80", "200, 50", "200, 20"})
  void allowsForCostlyPartitionsThatNeverStarted(int costlyCount, double startedPercent) {
    BitSet costly = new BitSet();
    LongStream.range(0, costlyCount)
        .forEach(
            customer ->
                costly.set(
                    PartitionHash.computePartition(
                        List.of(DataType.BIGINT), List.of(customer), PARTITION_COUNT)));
    try (InProcessWarehouse warehouse =
        new InProcessWarehouse(
            directory,
            PARTITION_COUNT,
            List.of(
                "CREATE TABLE sales (customer bigint NOT NULL, is_match boolean) DISTRIBUTED BY (customer)",
                "INSERT INTO sales SELECT i / 10, i / 10 < %d OR i %% 1009 = 0 FROM generate_series(0, 19999) i"
                    .formatted(costlyCount)))) {
      InProcessWarehouse.RepeatedQuery query =
          warehouse.prepareQuery("SELECT count(*) AS sale_count FROM sales WHERE is_match");
      ResultTable truth = query.computeTruth();
      SplittableRandom random = new SplittableRandom(1);
      int coveredCount = 0;
      for (int draw = 0; draw < DRAW_COUNT; draw++) {
        BitSet late = warehouse.drawMissingPartitions(startedPercent, random);
        BitSet cutOff = (BitSet) costly.clone();
        cutOff.andNot(late);
        LabeledAnswer answer =
            query.runQuery(Map.of(MissingReason.LATE, late, MissingReason.CUT_OFF, cutOff));
        coveredCount +=
            new AnswerCheck(answer, truth)
                    .getIntervals().stream().allMatch(AnswerCheck.CheckedInterval::coversTruth)
                ? 1
                : 0;
      }
      assertThat(coveredCount).isGreaterThanOrEqualTo(93);
    }
  }
}
