package dev.cohash.engine.spill;

import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Divides a join: as a Grace hash join, and within one key as a block nested loop. */
record JoinDivider(SpillingExecution execution, RowSpiller spiller) {
  /** The left input is read once per block. */
  private static final int BLOCK_COUNT = 4;

  List<PlanNode> divideJoin(PlanNode.Join join, boolean hasOneKey) {
    return hasOneKey || join.keys().isEmpty() ? divideIntoBlocks(join) : divideByKeys(join);
  }

  private List<PlanNode> divideByKeys(PlanNode.Join join) {
    List<PlanNode> lefts =
        spiller.divideByHash(join.left(), join.keys().stream().map(JoinKey::left).toList());
    List<PlanNode> rights =
        spiller.divideByHash(join.right(), join.keys().stream().map(JoinKey::right).toList());
    boolean hasOneKey = spiller.isUndivided(rights);
    return IntStream.range(0, lefts.size())
        .filter(index -> join.type() == JoinType.FULL || spiller.getRowCount(lefts.get(index)) > 0)
        .mapToObj(index -> join.replaceInputs(List.of(lefts.get(index), rights.get(index))))
        .map(part -> execution.addOperator(part, hasOneKey))
        .toList();
  }

  /** Correct for any number of keys. */
  private List<PlanNode> divideIntoBlocks(PlanNode.Join join) {
    JoinType type = join.type();
    PlanNode left = spiller.storeRows(join.left());
    PlanNode right = spiller.storeRows(join.right());
    PlanNode unmatched = left;
    List<PlanNode> plans = new ArrayList<>();
    for (PlanNode block : spiller.divideEvenly(right, BLOCK_COUNT)) {
      if (type == JoinType.SEMI) {
        plans.add(joinBlock(JoinType.SEMI, unmatched, block, join));
      } else if (type != JoinType.ANTI) {
        plans.add(joinBlock(JoinType.INNER, left, block, join));
      }
      if (type != JoinType.INNER) {
        unmatched = spiller.storeRows(joinBlock(JoinType.ANTI, unmatched, block, join));
      }
    }
    if (type != JoinType.INNER && type != JoinType.SEMI) {
      plans.add(padWithNulls(unmatched, join.getOutputs()));
    }
    if (type == JoinType.FULL) {
      List<JoinKey> swappedKeys =
          join.keys().stream()
              .map(key -> new JoinKey(key.right(), key.left(), key.nullsEqual()))
              .toList();
      PlanNode antiJoin =
          new PlanNode.Join(
              JoinType.ANTI, /* left= */ right, /* right= */ left, swappedKeys, join.condition());
      plans.add(padWithNulls(execution.addOperator(antiJoin), join.getOutputs()));
    }
    return plans;
  }

  private PlanNode joinBlock(JoinType type, PlanNode left, PlanNode block, PlanNode.Join join) {
    return execution.addOperator(
        new PlanNode.Join(type, left, block, join.keys(), join.condition()), true);
  }

  private static PlanNode padWithNulls(PlanNode rows, List<Variable> outputs) {
    return new PlanNode.Project(
        rows,
        outputs.stream()
            .map(
                output ->
                    new Assignment(
                        output,
                        rows.getOutputs().contains(output)
                            ? output
                            : Expressions.createNull(output.type())))
            .toList());
  }
}
