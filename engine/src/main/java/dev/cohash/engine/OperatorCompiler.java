package dev.cohash.engine;

import com.google.common.math.LongMath;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Expressions;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.aggregate.DistinctScope;
import dev.cohash.engine.aggregate.HashAggregation;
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
import dev.cohash.engine.operator.PartitionSequence;
import dev.cohash.engine.operator.ProjectOperator;
import dev.cohash.engine.operator.Sink;
import dev.cohash.engine.operator.UnionOperator;
import dev.cohash.engine.scan.IndexScan;
import dev.cohash.engine.scan.MorselCursor;
import dev.cohash.engine.scan.MorselLoopOperator;
import dev.cohash.engine.scan.MorselQueue;
import dev.cohash.engine.scan.ScanFilter;
import dev.cohash.engine.scan.SequentialScan;
import dev.cohash.engine.scan.SliceFilter;
import dev.cohash.engine.sort.Sort;
import dev.cohash.engine.window.Window;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Builds the operators of one execution that run in one {@link Scope}. */
final class OperatorCompiler {
  private final SharedState shared;
  private final ExecutionLimits limits;
  private final Pipelines pipelines;
  private final Supplier<PartitionSequence> partitions;
  private final PartitionCursor cursor;
  private final Scope scope;

  /**
   * The join tables of this scope. Those of a partition are shared by the workers on its morsels.
   */
  private final IdentityHashMap<PlanNode, ScopedJoinTable> joinTables = new IdentityHashMap<>();

  /** The tables of the enclosing partition that the operators of this morsel scope read. */
  private final List<ScopedJoinTable> partitionTables = new ArrayList<>();

  /** {@code partitions} returns the partitions of the current execution. */
  OperatorCompiler(SharedState shared, Supplier<PartitionSequence> partitions) {
    this(shared, partitions, new PartitionCursor(), new Scope.Execution());
  }

  private OperatorCompiler(
      SharedState shared,
      Supplier<PartitionSequence> partitions,
      PartitionCursor cursor,
      Scope scope) {
    this.shared = shared;
    this.partitions = partitions;
    this.cursor = cursor;
    this.scope = scope;
    limits = shared.getLimits();
    pipelines = new Pipelines(shared);
  }

  Operator compilePlan(PlanNode node) {
    if (scope instanceof Scope.Partition
        && !node.getInputs().isEmpty()
        && !shared.readsPartition(node)) {
      return createBatchOperator(node, () -> shared.getRows(node));
    }
    Optional<MorselPlan> morsels = findMorselPlan(node, plan -> !plan.localOperators().isEmpty());
    if (morsels.isPresent()) {
      MorselCursor morsel = new MorselCursor(createQueue(morsels.get()));
      return new MorselLoopOperator(
          enterMorselScope(morsels.get(), morsel).compilePlan(node), morsel);
    }
    return Pipelines.findScan(node)
        .filter(filter -> shared.readsPartition(filter.scan()) || !Pipelines.isStreaming(node))
        .map(filter -> compileScanPipeline(node, filter))
        .orElseGet(() -> compileNode(node));
  }

  private Operator compileNode(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Join _ ->
          compileStreaming(node, compilePlan(node.getInputs().getFirst()));
      case PlanNode.Values values -> createBatchOperator(node, values::rows);
      case PlanNode.Input input ->
          createBatchOperator(node, () -> shared.getInput(input.inputIndex()));
      case PlanNode.Aggregate aggregate -> compileAggregate(aggregate);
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
        PartitionCursor partition = new PartitionCursor();
        OperatorCompiler body =
            new OperatorCompiler(shared, partitions, partition, new Scope.Partition(partition));
        yield new PartitionLoopOperator(
            body.compilePlan(loop.input()), loop, partitions, partition);
      }
      case PlanNode.Scan _, PlanNode.Gather _, PlanNode.Broadcast _ ->
          throw new IllegalArgumentException(
              "a %s node cannot run in one process".formatted(node.getClass().getSimpleName()));
    };
  }

  private Operator createBatchOperator(PlanNode node, Supplier<Batch> producer) {
    return new BatchOperator(Layouts.getTypes(node.getOutputs()), producer, limits);
  }

  private Optional<MorselPlan> findMorselPlan(PlanNode node, Predicate<MorselPlan> isUseful) {
    return scope instanceof Scope.Partition
        ? MorselPlan.listCandidates(node, shared, partitions.get().getAllPartitions()).stream()
            .filter(isUseful)
            .findFirst()
        : Optional.empty();
  }

  private MorselQueue createQueue(MorselPlan plan) {
    return plan.isSliced()
        ? new SlicePlanner(plan, shared.getContext()).createQueue(cursor::getPartition)
        : MorselQueue.createForRanges(plan.tableId(), plan.childTableIds(), cursor::getPartition);
  }

  private OperatorCompiler enterMorselScope(MorselPlan plan, MorselCursor morsel) {
    return new OperatorCompiler(shared, partitions, cursor, new Scope.Morsel(plan, morsel, this));
  }

  private Operator compileScanPipeline(PlanNode pipeline, ScanFilter filter) {
    return compilePipeline(
        pipeline,
        filter,
        new SequentialScan(
            filter,
            shared.readsPartition(filter.scan())
                ? cursor::getPartition
                : shared::getReplicatedPartition,
            Pipelines.createPruner(pipeline, filter),
            scope instanceof Scope.Morsel morsel && !morsel.plan().isSliced()
                ? morsel.cursor()
                : null,
            limits));
  }

  /** Builds a pipeline on {@code scan}, which applies the ranges of {@code filter}. */
  private Operator compilePipeline(PlanNode pipeline, ScanFilter filter, Operator scan) {
    Operator operator =
        createFilter(
            addSliceFilter(scan, filter.scan()), filter.scan().outputs(), filter.residuals());
    for (PlanNode node : Pipelines.listNodes(pipeline).reversed()) {
      if (Pipelines.isStreaming(node)) {
        operator = compileStreaming(node, operator);
      }
    }
    return operator;
  }

  private Operator addSliceFilter(Operator input, PlanNode.Scan scan) {
    return scope instanceof Scope.Morsel morsel && morsel.plan().sliceKeys().containsKey(scan)
        ? new SliceFilter(
            input, scan.outputs().indexOf(morsel.plan().sliceKeys().get(scan)), morsel.cursor())
        : input;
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
    LongSupplier sliceNumber =
        scope instanceof Scope.Morsel morsel && morsel.plan().sliceKeys().containsKey(filter.scan())
            ? morsel.cursor()::getSequenceNumber
            : () -> 0;
    return new LookupJoinOperator(
        join,
        left,
        new IndexLookup(
            ordinalColumnIndex,
            scan,
            compilePipeline(join.right(), filter, scan),
            sliceNumber,
            limits));
  }

  private Operator compileHashJoin(PlanNode.Join join, Operator left) {
    if (!shared.readsPartition(join.right())) {
      return new HashJoinOperator(join, left, shared.getJoinTable(join), () -> {}, limits);
    }
    ScopedJoinTable table = getJoinTable(join);
    return new HashJoinOperator(join, left, table.table, table::refreshTable, limits);
  }

  private ScopedJoinTable getJoinTable(PlanNode.Join join) {
    if (scope instanceof Scope.Morsel morsel && !morsel.plan().localOperators().contains(join)) {
      partitionTables.add(morsel.partitionCompiler().getJoinTable(join));
      return partitionTables.getLast();
    }
    ScopedJoinTable table = joinTables.get(join);
    if (table == null) {
      table = new ScopedJoinTable(new JoinTable(join, limits), compilePlan(join.right()));
      joinTables.put(join, table);
    }
    return table;
  }

  private Operator compileAggregate(PlanNode.Aggregate aggregate) {
    return compileSink(
        aggregate,
        plan -> aggregate.calls().stream().anyMatch(plan::hasLocalArguments),
        (input, distinctScope) -> new HashAggregation(input, aggregate, distinctScope, limits));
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
    return compileSink(
        sort,
        _ -> false,
        (input, _) -> new Sort(input, sort.getOutputs(), sort.keys(), rowLimit, limits));
  }

  /** Builds a blocking node, with a sink per worker if its input can run by morsel. */
  private <S extends Sink<S>> Operator compileSink(
      PlanNode node,
      Predicate<MorselPlan> isPreferred,
      BiFunction<Operator, DistinctScope, S> sinkFactory) {
    PlanNode input = node.getInputs().getFirst();
    MorselPlan plan =
        findMorselPlan(input, isPreferred.or(candidate -> !candidate.localOperators().isEmpty()))
            .or(() -> findMorselPlan(input, candidate -> !candidate.isSliced()))
            .orElse(null);
    if (plan == null) {
      return createBatchOperator(
          node, sinkFactory.apply(compilePlan(input), DistinctScope.WHOLE_INPUT)::computeRows);
    }
    MorselQueue queue = createQueue(plan);
    Supplier<ParallelSink.Worker<S>> workerFactory =
        () -> {
          MorselCursor morsel = new MorselCursor(queue);
          OperatorCompiler body = enterMorselScope(plan, morsel);
          return new ParallelSink.Worker<>(
              sinkFactory.apply(
                  body.compilePlan(input),
                  call -> plan.hasLocalArguments(call) ? morsel::getSequenceNumber : null),
              morsel,
              () -> body.partitionTables.forEach(ScopedJoinTable::refreshTable));
        };
    return createBatchOperator(
        node, new ParallelSink<>(workerFactory, queue, shared.getContext())::computeRows);
  }

  /** The table of a join whose right input reads partitions. */
  private final class ScopedJoinTable {
    private final JoinTable table;
    private final Operator input;
    private long builtSequenceNumber = -1;

    ScopedJoinTable(JoinTable table, Operator input) {
      this.table = table;
      this.input = input;
    }

    /** Builds the table unless it was built in this iteration of the scope. */
    void refreshTable() {
      long sequenceNumber =
          switch (scope) {
            case Scope.Execution _ -> builtSequenceNumber + 1;
            case Scope.Partition partition -> partition.cursor().getSequenceNumber();
            case Scope.Morsel morsel -> morsel.cursor().getSequenceNumber();
          };
      if (sequenceNumber != builtSequenceNumber) {
        table.buildTable(input);
        builtSequenceNumber = sequenceNumber;
      }
    }
  }
}
