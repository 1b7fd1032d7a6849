package dev.cohash.engine.join;

import com.google.common.base.Suppliers;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.Operator;
import java.util.function.Supplier;

/** Chooses, once its table is built, between the join for unique keys and the general one. */
public final class HashJoinOperator implements Operator {
  private final boolean isFullJoin;
  private final JoinTable table;
  private final Runnable tableBuilder;
  private final Operator lookupJoin;
  private final Supplier<Operator> pairJoin;
  private Operator delegate;

  /** {@code tableBuilder} brings {@code table} up to date for the current partition. */
  public HashJoinOperator(
      PlanNode.Join join,
      Operator left,
      JoinTable table,
      Runnable tableBuilder,
      ExecutionLimits limits) {
    this.table = table;
    this.tableBuilder = tableBuilder;
    HashLookup lookup = new HashLookup(join, table);
    isFullJoin = join.type() == JoinType.FULL;
    lookupJoin = new LookupJoinOperator(join, left, lookup);
    pairJoin = Suppliers.memoize(() -> new PairJoinOperator(join, left, lookup, limits));
    delegate = lookupJoin;
  }

  @Override
  public void openCursor() {
    tableBuilder.run();
    delegate = table.isUnique() && !isFullJoin ? lookupJoin : pairJoin.get();
    delegate.openCursor();
  }

  @Override
  public int nextChunk() {
    return delegate.nextChunk();
  }

  @Override
  public Vector getColumn(int columnIndex) {
    return delegate.getColumn(columnIndex);
  }

  @Override
  public void retainRows(int[] selection, int rowCount) {
    delegate.retainRows(selection, rowCount);
  }
}
