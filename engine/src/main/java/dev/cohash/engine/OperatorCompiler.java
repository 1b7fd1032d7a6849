package dev.cohash.engine;

import com.google.common.math.LongMath;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.aggregate.HashAggregation;
import dev.cohash.engine.aggregate.ParallelAggregation;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.join.HashJoinOperator;
import dev.cohash.engine.join.IndexLookup;
import dev.cohash.engine.join.JoinTable;
import dev.cohash.engine.join.LookupJoinOperator;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.ExpandOperator;
import dev.cohash.engine.operator.FilterOperator;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.LimitOperator;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.PartitionCursor;
import dev.cohash.engine.operator.PartitionLoopOperator;
import dev.cohash.engine.operator.ProjectOperator;
import dev.cohash.engine.operator.UnionOperator;
import dev.cohash.engine.scan.IndexScan;
import dev.cohash.engine.scan.MorselQueue;
import dev.cohash.engine.scan.ScanFilter;
import dev.cohash.engine.scan.SequentialScan;
import dev.cohash.engine.sort.Sort;
import dev.cohash.engine.window.Window;
import dev.cohash.storage.PartitionSnapshot;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the operators of one execution. Each ForEachPartition has a compiler of its own. */
final class OperatorCompiler {
  private final SharedState shared;
  private final ExecutionLimits limits;
  private final Pipelines pipelines;
  private final Supplier<List<PartitionSnapshot>> partitions;
  private final PartitionCursor cursor = new PartitionCursor();
  private final boolean isInLoop;

  /** Shared by the copies of a join that the workers of a parallel aggregation run. */
  private final Map<PlanNode, PartitionJoinTable> joinTables = new IdentityHashMap<>();

  /** {@code partitions} returns the partitions of the current execution. */
  OperatorCompiler(SharedState shared, Supplier<List<PartitionSnapshot>> partitions) {
    this(shared, partitions, false);
  }

  private OperatorCompiler(
      SharedState shared, Supplier<List<PartitionSnapshot>> partitions, boolean isInLoop) {
    this.shared = shared;
    this.partitions = partitions;
    this.isInLoop = isInLoop;
    limits = shared.getLimits();
    pipelines = new Pipelines(shared);
  }

  Operator compilePlan(PlanNode node) {
    if (isInLoop && !node.getInputs().isEmpty() && !shared.readsPartition(node)) {
      return createBatchOperator(node, () -> shared.getRows(node));
    }
    Optional<ScanFilter> filter = findPartitionedScan(node).or(() -> ScanFilter.matchScan(node));
    if (filter.isPresent()) {
      return compileScanPipeline(node, filter.get(), null);
    }
    return switch (node) {
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _ ->
          compileStreaming(node, compilePlan(node.getInputs().getFirst()));
      case PlanNode.Values values -> createBatchOperator(node, values::rows);
      case PlanNode.Input input ->
          createBatchOperator(node, () -> shared.getInput(input.inputIndex()));
      case PlanNode.Aggregate aggregate -> createBatchOperator(node, compileAggregate(aggregate));
      case PlanNode.Expand expand -> new ExpandOperator(compilePlan(expand.input()), expand);
      case PlanNode.Window window ->
          createBatchOperator(
              node, new Window(compilePlan(window.input()), window, limits)::computeRows);
      case PlanNode.Sort sort -> compileSort(sort, Long.MAX_VALUE);
      case PlanNode.Limit limit -> {
        long count = limit.count() == null ? Long.MAX_VALUE : Math.max(1, limit.count());
        long rowLimit = LongMath.saturatedAdd(count, limit.offset());
        yield new LimitOperator(compilePrefix(limit.input(), rowLimit), limit);
      }
      case PlanNode.UnionAll union ->
          new UnionOperator(union.inputs().stream().map(this::compilePlan).toList());
      case PlanNode.ForEachPartition loop -> {
        OperatorCompiler body = new OperatorCompiler(shared, partitions, true);
        yield new PartitionLoopOperator(
            body.compilePlan(loop.input()), loop, partitions, body.cursor);
      }
      case PlanNode.Scan _, PlanNode.Gather _, PlanNode.Broadcast _ ->
          throw new IllegalArgumentException(
              "a %s node cannot run in one process".formatted(node.getClass().getSimpleName()));
    };
  }

  private Operator createBatchOperator(PlanNode node, Supplier<Batch> producer) {
    return new BatchOperator(Layouts.getTypes(node.getOutputs()), producer, limits);
  }

  private Optional<ScanFilter> findPartitionedScan(PlanNode pipeline) {
    return Pipelines.findScan(pipeline).filter(filter -> shared.readsPartition(filter.scan()));
  }

  private Operator compileScanPipeline(
      PlanNode pipeline, ScanFilter filter, @Nullable MorselQueue morsels) {
    Supplier<PartitionSnapshot> partition =
        shared.readsPartition(filter.scan())
            ? cursor::getPartition
            : shared::getReplicatedPartition;
    return compilePipeline(
        pipeline,
        filter,
        new SequentialScan(
            filter, partition, Pipelines.createPruner(pipeline, filter), morsels, limits));
  }

  /** Builds a pipeline on {@code scan}, which applies the ranges of {@code filter}. */
  private Operator compilePipeline(PlanNode pipeline, ScanFilter filter, Operator scan) {
    Operator operator = createFilter(scan, filter.scan().outputs(), filter.residuals());
    for (PlanNode node : Pipelines.listNodes(pipeline).reversed()) {
      if (Pipelines.isStreaming(node)) {
        operator = compileStreaming(node, operator);
      }
    }
    return operator;
  }

  /** Builds a filter, a projection or a join, given the operator of its first input. */
  private Operator compileStreaming(PlanNode node, Operator input) {
    List<Variable> layout = node.getInputs().getFirst().getOutputs();
    return switch (node) {
      case PlanNode.Filter filter ->
          createFilter(input, layout, Expressions.splitConjuncts(filter.predicate()));
      case PlanNode.Project project ->
          new ProjectOperator(
              input, layout, project.assignments().stream().map(Assignment::expression).toList());
      default -> {
        PlanNode.Join join = (PlanNode.Join) node;
        yield pipelines
            .matchIndexJoin(join)
            .map(indexJoin -> compileIndexJoin(indexJoin, input))
            .orElseGet(() -> compileHashJoin(join, input));
      }
    };
  }

  private static Operator createFilter(
      Operator input, List<Variable> layout, List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? input : new FilterOperator(input, layout, conjuncts);
  }

  private Operator compileIndexJoin(PlanNode.Join join, Operator left) {
    ScanFilter filter = Pipelines.findScan(join.right()).orElseThrow();
    IndexScan scan = new IndexScan(filter, cursor::getPartition);
    int ordinalColumnIndex =
        Layouts.getColumnIndex(join.keys().getFirst().left(), join.left().getOutputs());
    return new LookupJoinOperator(
        join,
        left,
        new IndexLookup(ordinalColumnIndex, scan, compilePipeline(join.right(), filter, scan)));
  }

  private Operator compileHashJoin(PlanNode.Join join, Operator left) {
    if (!shared.readsPartition(join.right())) {
      return new HashJoinOperator(join, left, shared.getJoinTable(join), () -> {}, limits);
    }
    PartitionJoinTable joinTable = joinTables.get(join);
    if (joinTable == null) {
      joinTable = new PartitionJoinTable(new JoinTable(join, limits), compilePlan(join.right()));
      joinTables.put(join, joinTable);
    }
    return new HashJoinOperator(join, left, joinTable.table, joinTable::refreshTable, limits);
  }

  private Supplier<Batch> compileAggregate(PlanNode.Aggregate aggregate) {
    ExecutionContext context = shared.getContext();
    ScanFilter filter = findPartitionedScan(aggregate.input()).orElse(null);
    if (filter == null || context.parallelism() == 1) {
      return new HashAggregation(compilePlan(aggregate.input()), aggregate, limits)::computeRows;
    }
    MorselQueue morsels =
        new MorselQueue(() -> cursor.getPartition().getTable(filter.scan().tableId()));
    Supplier<HashAggregation> workerFactory =
        () ->
            new HashAggregation(
                compileScanPipeline(aggregate.input(), filter, morsels), aggregate, limits);
    return new ParallelAggregation(
            workerFactory, morsels, context.executor(), context.parallelism())
        ::computeRows;
  }

  /** Builds a plan of which only the first {@code rowLimit} rows are read. */
  private Operator compilePrefix(PlanNode node, long rowLimit) {
    return switch (node) {
      case PlanNode.Sort sort -> compileSort(sort, rowLimit);
      case PlanNode.Project project ->
          compileStreaming(project, compilePrefix(project.input(), rowLimit));
      default -> compilePlan(node);
    };
  }

  private Operator compileSort(PlanNode.Sort sort, long rowLimit) {
    Operator input = compilePlan(sort.input());
    return createBatchOperator(
        sort, new Sort(input, sort.getOutputs(), sort.keys(), rowLimit, limits)::computeRows);
  }

  /** The table of a join whose right input reads partitions. */
  private final class PartitionJoinTable {
    private final JoinTable table;
    private final Operator input;
    private long builtSequenceNumber = -1;

    PartitionJoinTable(JoinTable table, Operator input) {
      this.table = table;
      this.input = input;
    }

    /** Builds the table once per partition inside a loop, and once per execution outside. */
    void refreshTable() {
      if (!isInLoop || builtSequenceNumber != cursor.getSequenceNumber()) {
        table.buildTable(input);
        builtSequenceNumber = cursor.getSequenceNumber();
      }
    }
  }
}
