package dev.cohash.engine.join;

import com.google.common.base.Suppliers;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.operator.ForwardingOperator;
import dev.cohash.engine.operator.Operator;
import java.util.function.Supplier;

/**
 * Builds its table when the first left chunk arrives, so a pruned left input costs no build, and
 * then chooses among the joins for unique keys, for disjoint periods, and for any pairs.
 */
public final class HashJoinOperator extends ForwardingOperator {
  private final JoinType type;
  private final JoinTable table;
  private final Runnable tableBuilder;
  private final PeekedInput left;
  private final Operator lookupJoin;
  private final Supplier<Operator> pairJoin;
  private final Supplier<Operator> periodJoin;
  private Operator delegate;
  private boolean isStarted;

  /** {@code tableBuilder} brings {@code table} up to date for the current partition or morsel. */
  public HashJoinOperator(
      PlanNode.Join join,
      Operator leftInput,
      JoinTable table,
      Runnable tableBuilder,
      ExecutionLimits limits) {
    this.table = table;
    this.tableBuilder = tableBuilder;
    type = join.type();
    PeekedInput peeked = new PeekedInput(leftInput);
    left = peeked;
    HashLookup lookup = new HashLookup(join, table);
    lookupJoin = new LookupJoinOperator(join, peeked, lookup);
    pairJoin = Suppliers.memoize(() -> new PairJoinOperator(join, peeked, lookup, limits));
    periodJoin =
        Suppliers.memoize(() -> PeriodLookup.createJoin(join, peeked, lookup).orElseGet(pairJoin));
    delegate = lookupJoin;
  }

  @Override
  public void openCursor() {
    left.input.openCursor();
    isStarted = false;
  }

  @Override
  public int nextChunk() {
    if (!isStarted) {
      if (left.peekChunk() == 0 && type != JoinType.FULL) {
        return 0;
      }
      tableBuilder.run();
      delegate = chooseJoin();
      delegate.openCursor();
      isStarted = true;
    }
    boolean requiresMatch = type == JoinType.INNER || type == JoinType.SEMI;
    return requiresMatch && table.isEmpty() ? 0 : delegate.nextChunk();
  }

  @Override
  protected Operator getDelegate() {
    return delegate;
  }

  private Operator chooseJoin() {
    if (type == JoinType.FULL) {
      return pairJoin.get();
    }
    RangeIndex ranges = table.findRangeIndex();
    return table.isUnique()
        ? lookupJoin
        : (ranges != null && ranges.isDisjoint() ? periodJoin : pairJoin).get();
  }

  /** An input that is already open, and whose first chunk has been read ahead. */
  private static final class PeekedInput extends ForwardingOperator {
    private static final int NOT_PEEKED = -1;

    private final Operator input;
    private int peekedRowCount = NOT_PEEKED;

    PeekedInput(Operator input) {
      this.input = input;
    }

    int peekChunk() {
      peekedRowCount = input.nextChunk();
      return peekedRowCount;
    }

    @Override
    public void openCursor() {}

    @Override
    public int nextChunk() {
      int rowCount = peekedRowCount == NOT_PEEKED ? input.nextChunk() : peekedRowCount;
      peekedRowCount = NOT_PEEKED;
      return rowCount;
    }

    @Override
    protected Operator getDelegate() {
      return input;
    }
  }
}
