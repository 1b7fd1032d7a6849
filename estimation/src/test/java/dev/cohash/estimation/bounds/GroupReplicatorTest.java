package dev.cohash.estimation.bounds;

import com.google.common.primitives.Doubles;
import java.util.Map;
import dev.cohash.common.plan.PropertyDeriver;
import java.util.stream.DoubleStream;
import dev.cohash.common.expression.VariableAllocator;
import dev.cohash.estimation.round.QueryScope;
import static org.assertj.core.api.Assertions.assertThat;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.manifest.Manifest;
import com.google.common.math.Stats;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import static org.assertj.core.api.Assertions.within;
import java.util.List;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.manifest.PartitionEntry;
/** Variants of 2,000 groups, each of which was seen as 5 rows in 90% of the units. */
final class GroupReplicatorTest {
  private static final int GROUP_COUNT = 2000;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void replicatesAreCenteredOnTheRoundedEstimates() {
    assertThat(Stats.meanOf(Doubles.concat(drawCounts(false), drawCounts(true)))).isCloseTo(6, within(0.1));
  }

  @Test
  void mirroredReplicatesGainWhatOthersLose() {
    assertThat(Stats.of(drawCounts(false)).min()).isLessThan(3);
    assertThat(Stats.of(drawCounts(true)).max()).isGreaterThan(9);
  }

  private double[] drawCounts(boolean isMirrored) {
    VariableAllocator variables = new VariableAllocator();
    Variable count = variables.createVariable("count", DataType.BIGINT);
    PlanNode.Values keys = new PlanNode.Values(List.of(), new Batch(List.of(), List.of(), GROUP_COUNT));
    GroupErrors.Column column =
        new GroupErrors.Column(
            true, repeatValue(5 / 0.9), repeatValue(2.7), GroupErrors.UnseenAmounts.NONE, totals -> totals.apply(count));
    Catalog catalog = new Catalog(1, List.of(), List.of());
    Manifest manifest = new Manifest(0, List.of(PartitionEntry.EMPTY), PartitionEntry.EMPTY);
    BoundingContext context =
        new BoundingContext(
            variables,
            new PropertyDeriver(catalog, manifest),
            new QueryScope(keys, variables, catalog, manifest, true),
            null,
            BoundingContext.ERROR_RATE);
    GroupErrors errors = new GroupErrors(keys, Map.of(count, column), repeatValue(5), 0.1, 1);
    return ValueEncoding.encodeColumn(
        GroupReplicator.createReplicator(errors, context, random).drawReplicate(isMirrored, random), 0);
  }

  private static double[] repeatValue(double value) {
    return DoubleStream.generate(() -> value).limit(GROUP_COUNT).toArray();
  }
}
