package dev.cohash.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.column.RowAppender;
import dev.cohash.engine.join.DimensionJoin;
import dev.cohash.engine.join.JoinTable;
import dev.cohash.engine.operator.BatchOperator;
import dev.cohash.engine.operator.ChunkReader;
import dev.cohash.engine.operator.Layouts;
import dev.cohash.engine.operator.Operator;
import dev.cohash.engine.operator.UnitSequence;
import dev.cohash.engine.operator.UnitSource;
import dev.cohash.storage.partition.PartitionSnapshot;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * What all executions of one plan share: their inputs and limits, and the results of the subplans
 * that read no partition, each computed once, on first use. Thread-safe.
 */
final class SharedState {
  private final Map<Integer, Table> tablesById;
  private final List<Batch> inputs;
  private final IntFunction<ChunkReader> streams;
  private final PartitionSnapshot replicated;
  private final ExecutionContext context;
  private final ExecutionLimits limits;
  private final Map<PlanNode, Supplier<JoinTable>> joinTables =
      Collections.synchronizedMap(new IdentityHashMap<>());
  private final Map<PlanNode, Supplier<Optional<DimensionJoin>>> dimensionJoins =
      Collections.synchronizedMap(new IdentityHashMap<>());
  private final Map<PlanNode, Supplier<Batch>> batches =
      Collections.synchronizedMap(new IdentityHashMap<>());

  SharedState(
      Map<Integer, Table> tablesById,
      List<Batch> inputs,
      PartitionSnapshot replicated,
      ExecutionContext context) {
    this(tablesById, inputs, List.<ChunkReader>of()::get, replicated, context);
  }

  /** {@code streams} opens the inputs whose indexes follow those of {@code inputs}. */
  SharedState(
      Map<Integer, Table> tablesById,
      List<Batch> inputs,
      IntFunction<ChunkReader> streams,
      PartitionSnapshot replicated,
      ExecutionContext context) {
    this.streams = streams;
    this.tablesById = tablesById;
    this.inputs = inputs;
    this.replicated = replicated;
    this.context = context;
    limits = new ExecutionLimits(context.cancellation(), context.memory());
  }

  ExecutionContext getContext() {
    return context;
  }

  ExecutionLimits getLimits() {
    return limits;
  }

  Batch getInput(int inputIndex) {
    return inputs.get(inputIndex);
  }

  boolean isStreamed(PlanNode.Input input) {
    return input.inputIndex() >= inputs.size();
  }

  ChunkReader openStream(int inputIndex) {
    return streams.apply(inputIndex);
  }

  PartitionSnapshot getReplicatedPartition() {
    return replicated;
  }

  Table getTable(int tableId) {
    return requireNonNull(tablesById.get(tableId), "the fragment lacks a table");
  }

  /**
   * Returns false if the fragment's tables prove that {@code rootId} is no ancestor of {@code
   * tableId}.
   */
  boolean mayDescendFrom(int tableId, int rootId) {
    Table table = tablesById.get(tableId);
    return table == null
        || table
            .findParentKey()
            .map(ForeignKey::referencedTableId)
            .filter(parentId -> parentId == rootId || mayDescendFrom(parentId, rootId))
            .isPresent();
  }

  boolean readsPartition(PlanNode plan) {
    return Plans.containsMatch(
        plan,
        node ->
            node instanceof PlanNode.ForEachPartition
                || (node instanceof PlanNode.Scan scan
                    && !getTable(scan.tableId()).isReplicated()));
  }

  /** Returns the table of a join whose right input reads no partition. */
  JoinTable getJoinTable(PlanNode.Join join) {
    return joinTables.computeIfAbsent(join, _ -> Suppliers.memoize(() -> buildTable(join))).get();
  }

  /**
   * Makes {@code join} probe the table of {@code source}, which has the same right input and keys.
   */
  void shareJoinTable(PlanNode.Join join, PlanNode.Join source) {
    joinTables.put(join, () -> getJoinTable(source));
    dimensionJoins.put(join, Optional::empty);
  }

  /** Returns a result if {@code join} is best run as a lookup in a replicated table. */
  Optional<DimensionJoin> findDimensionJoin(PlanNode.Join join) {
    return dimensionJoins
        .computeIfAbsent(join, _ -> Suppliers.memoize(() -> matchDimensionJoin(join)))
        .get();
  }

  /** Returns the rows of a plan that reads no partition. */
  Batch getRows(PlanNode plan) {
    return batches.computeIfAbsent(plan, _ -> Suppliers.memoize(() -> computeRows(plan))).get();
  }

  /** Returns a reader of the rows of a plan that reads no partition. */
  ChunkReader openPlan(PlanNode plan) {
    List<DataType> types = Layouts.getTypes(plan.getOutputs());
    BufferMemory buffers = new BufferMemory(limits);
    Operator root =
        buffers.runExecution(
            () -> {
              Operator operator = compileInvariantPlan(plan);
              operator.openCursor();
              return operator;
            });
    Supplier<Optional<Batch>> nextChunk =
        () -> {
          int rowCount = root.nextChunk();
          return rowCount == 0 ? Optional.empty() : Optional.of(root.toBatch(types, rowCount));
        };
    return () -> buffers.runExecution(nextChunk).orElse(null);
  }

  private Optional<DimensionJoin> matchDimensionJoin(PlanNode.Join join) {
    DimensionJoin.RightInput rightInput =
        new DimensionJoin.RightInput(
            Suppliers.memoize(() -> buildTable(removeNullKeys(join))),
            () ->
                createInvariantCompiler().compileSeekablePipeline(join.right(), () -> replicated));
    return Pipelines.findScan(join.right())
        .filter(_ -> !readsPartition(join.right()))
        .flatMap(
            source ->
                DimensionJoin.matchJoin(
                    join,
                    source,
                    getTable(source.scan().tableId()),
                    replicated.getTable(source.scan().tableId(), source.scan().columnIndexes()),
                    rightInput,
                    limits))
        .filter(_ -> !new Pipelines(this).mayDuplicateRows(join.right()));
  }

  /**
   * Several rows may have NULL in a unique column, but a lookup needs a table without duplicates.
   */
  private static PlanNode.Join removeNullKeys(PlanNode.Join join) {
    List<Expression> conjuncts =
        join.keys().stream()
            .filter(key -> !key.nullsEqual())
            .map(key -> Expressions.createNot(Expressions.createIsNull(key.right())))
            .toList();
    return (PlanNode.Join)
        join.replaceInputs(
            List.of(
                join.left(), new PlanNode.Filter(join.right(), Expressions.createAnd(conjuncts))));
  }

  private JoinTable buildTable(PlanNode.Join join) {
    JoinTable table = new JoinTable(join, limits);
    PlanNode right = new BuildFilters(this).filterRightInput(join);
    table.buildTable(
        compileInvariantPlan(right),
        right instanceof PlanNode.Input input && !isStreamed(input)
            ? getInput(input.inputIndex())
            : null);
    table.enableNarrowColumns();
    return table;
  }

  private Batch computeRows(PlanNode plan) {
    return BatchOperator.collectRows(
        compileInvariantPlan(plan), new RowAppender(Layouts.getTypes(plan.getOutputs()), limits));
  }

  /** Returns a reusable operator for a plan that reads no partition. */
  Operator compileInvariantPlan(PlanNode plan) {
    return createInvariantCompiler().compilePlan(plan);
  }

  private OperatorCompiler createInvariantCompiler() {
    UnitSequence noUnits = new UnitSequence(UnitSource.readWholePartitions(List.of()));
    return new OperatorCompiler(this, () -> noUnits);
  }
}
