package dev.cohash.engine;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.codec.WireCodec;
import dev.cohash.common.memory.TransientCharge;
import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.rewrite.FragmentRewriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A fragment as the data nodes receive it, after the rewrites that do not depend on the data. Its
 * plans stay encoded, because most nodes use only one of the three.
 *
 * @param plan the rewritten plan
 * @param partitionRowsPlan the rewritten plan of the partition rows ({@link PartialResults})
 * @param mergeFragment the original fragment, without its tables and inputs; with a {@code sink},
 *     one that concatenates receipts
 * @param inputs packed batches, which only a node that executes the plan decodes
 */
@SuppressWarnings("ArrayRecordComponent") // Never compared.
public record OptimizedFragment(
    byte[] plan,
    byte @Nullable [] partitionRowsPlan,
    byte[] mergeFragment,
    Map<Integer, Table> tablesById,
    List<byte[]> inputs,
    int minUnitsPerPartition,
    List<Integer> rangeKeyIndexes,
    @Nullable ExchangeSink sink) {

  static OptimizedFragment optimizeFragment(Fragment fragment) {
    try (TransientCharge charge = new TransientCharge()) {
      return optimizeFragment(fragment, charge);
    }
  }

  private static OptimizedFragment optimizeFragment(Fragment fragment, TransientCharge charge) {
    Map<Integer, Table> tablesById = new HashMap<>();
    fragment.tables().forEach(table -> tablesById.put(table.id(), table));
    return new OptimizedFragment(
        charge.addArray(rewritePlan(fragment.plan(), tablesById, fragment.inputs())),
        PartialResults.findPartitionRows(fragment)
            .map(rows -> charge.addArray(rewritePlan(rows, tablesById, fragment.inputs())))
            .orElse(null),
        WireCodec.encodeValue(
            new Fragment(
                fragment.sink() == null
                    ? fragment.plan()
                    : new PlanNode.Input(0, ExchangeSink.RECEIPT_OUTPUTS),
                fragment.mergePlan(),
                List.of(),
                List.of(),
                1,
                fragment.rangeKeyIndexes()),
            Fragment.class),
        tablesById,
        fragment.inputs().stream().map(Batch::toPackedBytes).map(charge::addArray).toList(),
        fragment.minUnitsPerPartition(),
        fragment.rangeKeyIndexes(),
        fragment.sink());
  }

  private static byte[] rewritePlan(
      PlanNode plan, Map<Integer, Table> tablesById, List<Batch> inputs) {
    return WireCodec.encodeValue(
        FragmentRewriter.rewritePlan(plan, tablesById, inputs), PlanNode.class);
  }

  public static OptimizedFragment fromBytes(byte[] bytes) {
    return WireCodec.decodeValue(bytes, OptimizedFragment.class);
  }

  public byte[] toBytes() {
    return WireCodec.encodeValue(this, OptimizedFragment.class);
  }

  /**
   * Returns a fragment, if there is one, whose results {@link Engine#mergeResults} accepts in place
   * of those of this one, and which is cheaper to run and to send for a few partitions.
   */
  public Optional<OptimizedFragment> deferAggregation() {
    return Optional.ofNullable(partitionRowsPlan)
        .map(
            rows ->
                new OptimizedFragment(
                    rows,
                    null,
                    mergeFragment,
                    tablesById,
                    inputs,
                    minUnitsPerPartition,
                    rangeKeyIndexes,
                    sink));
  }

  /** Returns the first argument of {@link Engine#mergeResults}. */
  public Fragment decodeMergeFragment() {
    return WireCodec.decodeValue(mergeFragment, Fragment.class);
  }

  public PlanNode decodePlan() {
    return WireCodec.decodeValue(plan, PlanNode.class);
  }
}
