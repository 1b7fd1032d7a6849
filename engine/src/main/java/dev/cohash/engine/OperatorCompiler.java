package dev.cohash.engine;

import com.google.common.math.LongMath;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.aggregate.GroupingSetAggregation;
import dev.cohash.engine.aggregate.HashAggregation;
import dev.cohash.engine.aggregate.ValueSetAggregation;
import dev.cohash.engine.aggregate.ValueSetPlan;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.join.DimensionLookup;
import dev.cohash.engine.join.HashJoinOperator;
import dev.cohash.engine.join.IndexLookup;
import dev.cohash.engine.join.JoinTable;
import dev.cohash.engine.join.LookupJoinOperator;
import dev.cohash.engine.join.SeekablePipeline;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.ExpandOperator;
import dev.cohash.engine.operator.FilterOperator;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.LimitOperator;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.PartitionCursor;
import dev.cohash.engine.operator.PartitionLoopOperator;
import dev.cohash.engine.operator.ProjectOperator;
import dev.cohash.engine.operator.ReaderOperator;
import dev.cohash.engine.operator.UnionOperator;
import dev.cohash.engine.operator.Unit;
import dev.cohash.engine.operator.UnitSequence;
import dev.cohash.engine.rewrite.ExpandRewriter;
import dev.cohash.engine.scan.BucketCursor;
import dev.cohash.engine.scan.IndexScan;
import dev.cohash.engine.scan.LoopOperator;
import dev.cohash.engine.scan.MorselCursor;
import dev.cohash.engine.scan.ScanFilter;
import dev.cohash.engine.scan.SequentialScan;
import dev.cohash.engine.sort.Sort;
import dev.cohash.engine.window.Window;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the operators of one execution that run in one {@link Scope}. */
final class OperatorCompiler {
  private final SharedState shared;
  private final ExecutionLimits limits;
  private final Pipelines pipelines;
  private final Supplier<UnitSequence> units;
  private final PartitionCursor cursor;
  private final BucketCursor bucket;
  private final Scope scope;

  /** {@code units} returns the sampling units of the current execution. */
  OperatorCompiler(SharedState shared, Supplier<UnitSequence> units) {
    this(shared, units, new PartitionCursor(), null, new Scope.Execution());
  }

  /** Scans read all buckets if {@code bucket} is null. */
  private OperatorCompiler(
      SharedState shared,
      Supplier<UnitSequence> units,
      PartitionCursor cursor,
      @Nullable BucketCursor bucket,
      Scope scope) {
    this.shared = shared;
    this.units = units;
    this.cursor = cursor;
    this.bucket = bucket == null ? new BucketCursor(cursor) : bucket;
    this.scope = scope;
    limits = shared.getLimits();
    pipelines = new Pipelines(shared);
  }

  Operator compilePlan(PlanNode node) {
    return profileOperator(node, () -> createOperator(node));
  }

  /** Lets EXPLAIN ANALYZE measure the operator of {@code node}. Otherwise it only builds it. */
  private Operator profileOperator(PlanNode node, Supplier<Operator> factory) {
    return shared
        .getContext()
        .profiler()
        .profileOperator(node, tableId -> shared.getTable(tableId).name().toString(), factory);
  }

  private Operator createOperator(PlanNode node) {
    QueryComputation.checkHeap();
    if (!(scope instanceof Scope.Execution)
        && !node.getInputs().isEmpty()
        && !shared.readsPartition(node)) {
      return createBatchOperator(node, () -> shared.getRows(node));
    }
    Optional<MorselPlan> morsels = findMorselPlan(node, plan -> !plan.localOperators().isEmpty());
    if (morsels.isPresent()) {
      return compileMorselLoop(node, morsels.get(), createMorselCursor(morsels.get()));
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
      case PlanNode.Input input when shared.isStreamed(input) ->
          new ReaderOperator(
              Layouts.getTypes(input.outputs()), () -> shared.openStream(input.inputIndex()));
      case PlanNode.Input input ->
          createBatchOperator(node, () -> shared.getInput(input.inputIndex()));
      case PlanNode.Aggregate aggregate -> compileAggregate(aggregate);
      case PlanNode.Expand expand -> new ExpandOperator(compilePlan(expand.input()), expand);
      case PlanNode.Window window ->
          new Window(
              compilePlan(window.input()), window, !(scope instanceof Scope.Execution), limits);
      case PlanNode.Sort sort -> compileSort(sort, Long.MAX_VALUE);
      case PlanNode.Limit limit -> {
        long count = limit.count() == null ? Long.MAX_VALUE : Math.max(1, limit.count());
        long rowLimit = LongMath.saturatedAdd(count, limit.offset());
        yield new LimitOperator(compilePrefix(limit.input(), rowLimit), limit);
      }
      case PlanNode.UnionAll union ->
          new UnionOperator(union.inputs().stream().map(this::compilePlan).toList());
      case PlanNode.ForEachPartition loop -> compilePartitionLoop(loop);
      case PlanNode.ForEachBucket loop -> {
        OperatorCompiler body = enterBucketScope();
        yield new LoopOperator(body.compilePlan(loop.input()), body.bucket);
      }
      case PlanNode.Scan _, PlanNode.Gather _, PlanNode.Broadcast _ ->
          throw new IllegalArgumentException(
              "a %s node cannot run in one process".formatted(node.getClass().getSimpleName()));
    };
  }

  private Operator createBatchOperator(PlanNode node, Supplier<Batch> producer) {
    return new BatchOperator(
        Layouts.getTypes(node.getOutputs()),
        () -> BatchOperator.Rows.wrapBatch(producer.get()),
        limits);
  }

  private Operator compilePartitionLoop(PlanNode.ForEachPartition loop) {
    PartitionCursor partition = new PartitionCursor();
    Operator body =
        new OperatorCompiler(shared, units, partition, null, new Scope.Unit())
            .compilePlan(loop.input());
    boolean needsBuffer =
        !loop.attributes().isEmpty()
            && !(Pipelines.listNodes(loop.input()).getLast() instanceof PlanNode.Aggregate);
    return new PartitionLoopOperator(
        needsBuffer ? bufferRows(loop.input(), body) : body, loop, units, partition);
  }

  private Operator bufferRows(PlanNode node, Operator input) {
    RowAppender buffer = new RowAppender(Layouts.getTypes(node.getOutputs()), limits);
    return createBatchOperator(node, () -> BatchOperator.collectRows(input, buffer));
  }

  private OperatorCompiler enterBucketScope() {
    return new OperatorCompiler(shared, units, cursor, null, new Scope.Bucket(this));
  }

  /** The first unit stands for all: a morsel of a table in another order is a whole bucket. */
  private Optional<MorselPlan> findMorselPlan(PlanNode node, Predicate<MorselPlan> isUseful) {
    Unit firstUnit = scope instanceof Scope.Bucket ? units.get().getUnit(0) : null;
    return firstUnit == null
        ? Optional.empty()
        : MorselPlan.listCandidates(node, shared, firstUnit.getPartition()).stream()
            .filter(isUseful)
            .findFirst();
  }

  private MorselCursor createMorselCursor(MorselPlan plan) {
    return new MorselCursor(plan.tableId(), plan.childTableIds(), cursor, bucket);
  }

  private Operator compileMorselLoop(PlanNode node, MorselPlan plan, MorselCursor morsel) {
    OperatorCompiler body =
        new OperatorCompiler(shared, units, cursor, bucket, new Scope.Morsel(plan, morsel, this));
    return new LoopOperator(body.compilePlan(node), morsel);
  }

  private Operator compileScanPipeline(PlanNode pipeline, ScanFilter filter) {
    boolean isPartitioned = shared.readsPartition(filter.scan());
    return compilePipeline(
        pipeline,
        filter,
        new SequentialScan(
            filter,
            isPartitioned ? cursor::getPartition : shared::getReplicatedPartition,
            pipelines.createPruner(pipeline, filter),
            isPartitioned ? bucket : new BucketCursor(cursor),
            isPartitioned && scope instanceof Scope.Morsel morsel ? morsel.cursor() : null,
            limits));
  }

  /** Builds a pipeline on {@code scan}, which applies the ranges of {@code filter}. */
  private Operator compilePipeline(PlanNode pipeline, ScanFilter filter, Operator scan) {
    Operator operator =
        profileOperator(
            Pipelines.listNodes(pipeline).getLast(),
            () -> createFilter(scan, filter.scan().outputs(), filter.listUnappliedResiduals()));
    for (PlanNode node : Pipelines.listNodes(pipeline).reversed()) {
      if (Pipelines.isStreaming(node)) {
        Operator input = operator;
        operator = profileOperator(node, () -> compileStreaming(node, input));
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
            .or(
                () ->
                    shared
                        .findDimensionJoin(join)
                        .map(
                            dimension ->
                                new LookupJoinOperator(
                                    join, input, new DimensionLookup(dimension))))
            .orElseGet(() -> compileHashJoin(join, input));
      }
    };
  }

  private static Operator createFilter(
      Operator input, List<Variable> layout, List<Expression> conjuncts) {
    return conjuncts.isEmpty() ? input : new FilterOperator(input, layout, conjuncts);
  }

  private Operator compileIndexJoin(PlanNode.Join join, Operator left) {
    int ordinalColumnIndex =
        Layouts.getColumnIndex(join.keys().getFirst().left(), join.left().getOutputs());
    return new LookupJoinOperator(
        join,
        left,
        new IndexLookup(
            ordinalColumnIndex,
            compileSeekablePipeline(join.right(), cursor::getPartition),
            join,
            bucket,
            limits));
  }

  SeekablePipeline compileSeekablePipeline(
      PlanNode pipeline, Supplier<PartitionSnapshot> partitions) {
    ScanFilter filter = Pipelines.findScan(pipeline).orElseThrow();
    IndexScan scan = new IndexScan(filter, partitions);
    return new SeekablePipeline(scan, compilePipeline(pipeline, filter, scan));
  }

  private Operator compileHashJoin(PlanNode.Join join, Operator left) {
    if (!shared.readsPartition(join.right())) {
      return new HashJoinOperator(join, left, shared.getJoinTable(join), () -> {}, limits);
    }
    ScopedJoinTable table = createJoinTable(join);
    return new HashJoinOperator(join, left, table.table, table::refreshTable, limits);
  }

  /** Returns a table that is built in the innermost scope that holds all matching rows. */
  private ScopedJoinTable createJoinTable(PlanNode.Join join) {
    boolean needsCopies = pipelines.mayMatchRootCopies(join);
    return switch (scope) {
      case Scope.Morsel morsel when needsCopies || !morsel.plan().localOperators().contains(join) ->
          morsel.enclosingCompiler().createJoinTable(join);
      case Scope.Bucket(OperatorCompiler enclosingCompiler) when needsCopies ->
          enclosingCompiler.createJoinTable(join);
      default -> new ScopedJoinTable(new JoinTable(join, limits), compilePlan(join.right()));
    };
  }

  /** A DISTINCT call forgets its values after each morsel or bucket in which they are confined. */
  private Operator compileAggregate(PlanNode.Aggregate aggregate) {
    PlanNode.Expand expand = aggregate.input() instanceof PlanNode.Expand input ? input : null;
    PlanNode source = expand == null ? aggregate.input() : expand.input();
    PlanNode.ForEachBucket loop = source instanceof PlanNode.ForEachBucket input ? input : null;
    OperatorCompiler body = loop == null ? this : enterBucketScope();
    PlanNode rows = loop == null ? source : loop.input();
    Map<AggregateCall, LongSupplier> epochCounters = new HashMap<>();
    MorselPlan plan =
        aggregate.calls().stream().noneMatch(AggregateCall::distinct)
            ? null
            : body.findMorselPlan(
                    rows, candidate -> !listConfinedCalls(aggregate, candidate.keys()).isEmpty())
                .orElse(null);
    Operator input;
    if (plan == null) {
      input = body.compilePlan(rows);
    } else {
      MorselCursor morsel = body.createMorselCursor(plan);
      input = body.compileMorselLoop(rows, plan, morsel);
      listConfinedCalls(aggregate, plan.keys())
          .forEach(call -> epochCounters.put(call, morsel::getSequenceNumber));
    }
    if (loop != null) {
      input = new LoopOperator(input, body.bucket);
      // The results of units are added, so a plan has no distinct value that spans buckets.
      aggregate
          .calls()
          .forEach(call -> epochCounters.putIfAbsent(call, body.bucket::getSequenceNumber));
    }
    if (expand != null && GroupingSetAggregation.hasDisjointSets(aggregate, expand)) {
      ValueSetPlan valueSets = ValueSetPlan.matchAggregate(aggregate, expand).orElse(null);
      return valueSets == null
          ? new GroupingSetAggregation(
              new ExpandOperator(input, expand), aggregate, epochCounters::get, limits)
          : new ValueSetAggregation(input, aggregate, valueSets, epochCounters::get, limits);
    }
    Operator expanded = expand == null ? input : new ExpandOperator(input, expand);
    return createBatchOperator(
        aggregate,
        new HashAggregation(expanded, aggregate, epochCounters::get, limits)::computeRows);
  }

  /** Returns the DISTINCT calls that read one of {@code keys}, also through an Expand. */
  private static List<AggregateCall> listConfinedCalls(
      PlanNode.Aggregate aggregate, Collection<Variable> keys) {
    Set<Expression> arguments = new HashSet<>(keys);
    if (aggregate.input() instanceof PlanNode.Expand expand) {
      arguments.clear();
      keys.forEach(key -> arguments.addAll(ExpandRewriter.listCopies(expand, key)));
    }
    return aggregate.calls().stream()
        .filter(call -> call.distinct() && !Collections.disjoint(call.arguments(), arguments))
        .toList();
  }

  /** Builds a plan of which only the first {@code rowLimit} rows are read. */
  private Operator compilePrefix(PlanNode node, long rowLimit) {
    return switch (node) {
      case PlanNode.Sort sort -> profileOperator(sort, () -> compileSort(sort, rowLimit));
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
            case Scope.Unit _ -> cursor.getSequenceNumber();
            case Scope.Bucket _ -> bucket.getSequenceNumber();
            case Scope.Morsel morsel -> morsel.cursor().getSequenceNumber();
          };
      if (sequenceNumber != builtSequenceNumber) {
        table.buildTable(input);
        builtSequenceNumber = sequenceNumber;
      }
    }
  }
}
