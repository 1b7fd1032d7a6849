package dev.cohash.estimation.bounds.replicate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.math.Stats;
import com.google.common.primitives.Doubles;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.TestContexts;
import dev.cohash.estimation.bounds.source.Clustering;
import dev.cohash.estimation.bounds.source.GroupErrors;
import dev.cohash.estimation.bounds.value.ValueEncoding;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

/** Variants of 2,000 groups, each of which was seen as 5 rows in 90% of the units. */
final class GroupReplicatorTest {
  private static final int GROUP_COUNT = 2000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void replicatesAreCenteredOnTheRoundedEstimates() {
    assertThat(Stats.meanOf(Doubles.concat(drawCounts(false), drawCounts(true))))
        .isCloseTo(6, within(0.2));
  }

  @Test
  void mirroredReplicatesGainWhatOthersLose() {
    assertThat(Stats.of(drawCounts(false)).min()).isLessThan(3);
    assertThat(Stats.of(drawCounts(true)).max()).isGreaterThan(9);
  }

  /** A tenth of the groups lose the unit that has most of their count. */
  @Test
  void losesTheLargestUnitWithItsOwnSize() {
    double[] counts = drawCounts(false, 1.8, 4.5);

    assertThat(Arrays.stream(counts).filter(count -> count <= 2).count()).isBetween(160L, 240L);
    // The loss of one of five equal units would leave 5 in a third of the groups.
    assertThat(Arrays.stream(counts).filter(count -> count == 5).count()).isLessThan(160);
  }

  private double[] drawCounts(boolean isMirrored) {
    return drawCounts(isMirrored, 2.2, 0);
  }

  private double[] drawCounts(boolean isMirrored, double standardError, double peak) {
    BoundingContext context = TestContexts.createContext();
    Variable count = context.createVariable("count", DataType.BIGINT);
    PlanNode.Values keys =
        new PlanNode.Values(List.of(), new Batch(List.of(), List.of(), GROUP_COUNT));
    GroupErrors.Column column =
        new GroupErrors.Column(
            true,
            repeatValue(5 / 0.9),
            repeatValue(standardError),
            repeatValue(0),
            repeatValue(peak),
            GroupErrors.UnseenAmounts.NONE,
            totals -> totals.apply(count),
            0.1);
    GroupErrors errors =
        new GroupErrors(
            keys,
            Map.of(count, column),
            repeatValue(5),
            0.1,
            0,
            new Clustering(1, 1, repeatValue(1), true),
            false,
            null);
    return ValueEncoding.encodeColumn(
        GroupReplicator.createReplicator(errors, context, random).drawReplicate(isMirrored, random),
        0);
  }

  private static double[] repeatValue(double value) {
    return DoubleStream.generate(() -> value).limit(GROUP_COUNT).toArray();
  }
}
