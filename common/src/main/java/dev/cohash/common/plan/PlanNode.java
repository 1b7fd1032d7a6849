package dev.cohash.common.plan;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.vector.Batch;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relational operator. One tree type serves every stage: the binder builds a logical plan, the
 * planner adds {@link Gather} and {@link Broadcast}, estimation cuts the plan there into fragments
 * with {@link Input} and {@link ForEachPartition}, and the engine runs the fragments.
 *
 * <p>Rows are unordered, except that the order of a {@link Sort} survives {@link Project}, {@link
 * Filter} and {@link Limit}.
 */
public sealed interface PlanNode {
  /** Reads column {@code columnIndexes[i]} of a table as {@code outputs[i]}. */
  record Scan(int tableId, List<Integer> columnIndexes, List<Variable> outputs)
      implements PlanNode {}

  /** Constant rows. */
  record Values(List<Variable> outputs, Batch rows) implements PlanNode {}

  record Filter(PlanNode input, Expression predicate) implements PlanNode {}

  /** Outputs exactly the variables of {@code assignments}. */
  record Project(PlanNode input, List<Assignment> assignments) implements PlanNode {}

  /**
   * Matches rows on all {@code keys} and on {@code condition}. The binder leaves {@code keys}
   * empty. After planning, {@code right} is the build side: a parent, a replicated table or the
   * smaller input. The engine uses the join index where the keys are a table's parent key.
   */
  record Join(
      JoinType type, PlanNode left, PlanNode right, List<JoinKey> keys, Expression condition)
      implements PlanNode {}

  /** Outputs {@code keys}, then {@code calls}. Without keys it returns exactly one row. */
  record Aggregate(PlanNode input, List<Variable> keys, List<AggregateCall> calls)
      implements PlanNode {}

  /**
   * Repeats each input row once per projection, for grouping sets. Each projection has one
   * expression per output.
   */
  record Expand(PlanNode input, List<Variable> outputs, List<List<Expression>> projections)
      implements PlanNode {}

  /**
   * Appends the outputs of {@code calls} to each input row.
   *
   * @param tieBreakers order the rows that are peers by {@code orderBy}, which remain peers
   */
  record Window(
      PlanNode input,
      List<Variable> partitionBy,
      List<SortKey> orderBy,
      List<SortKey> tieBreakers,
      List<WindowCall> calls)
      implements PlanNode {
    public Window(
        PlanNode input, List<Variable> partitionBy, List<SortKey> orderBy, List<WindowCall> calls) {
      this(input, partitionBy, orderBy, List.of(), calls);
    }

    /** Returns the keys by which the rows of a partition are sorted. */
    public List<SortKey> getSortKeys() {
      return tieBreakers.isEmpty()
          ? orderBy
          : Stream.concat(orderBy.stream(), tieBreakers.stream()).toList();
    }
  }

  record Sort(PlanNode input, List<SortKey> keys) implements PlanNode {}

  /** Skips {@code offset} rows, then returns at most {@code count}, or all if that is null. */
  record Limit(PlanNode input, long offset, @Nullable Long count) implements PlanNode {}

  /** Concatenates inputs whose outputs correspond to {@code outputs} by position. */
  record UnionAll(List<PlanNode> inputs, List<Variable> outputs) implements PlanNode {}

  /**
   * Brings the rows of {@code input} to the coordinator. If {@code input} scans a partitioned
   * table, it runs separately in each partition and the results are concatenated; otherwise it runs
   * once, on any node. An {@link Aggregate} directly above is decomposed and runs on the nodes.
   */
  record Gather(PlanNode input) implements PlanNode {}

  /** Below a {@link Gather}: sends the result of {@code input}, an earlier round, to every node. */
  record Broadcast(PlanNode input) implements PlanNode {}

  /** Reads the batch at {@code inputIndex} among those supplied with the plan. */
  record Input(int inputIndex, List<Variable> outputs) implements PlanNode {}

  /**
   * Runs {@code input} once per sampling unit, which is a partition or some of its buckets, and
   * concatenates the results, appending {@code attributes} to each row. Partitioned tables are
   * scanned only below this node.
   */
  record ForEachPartition(PlanNode input, List<PartitionAttribute> attributes)
      implements PlanNode {}

  /**
   * Below a {@link ForEachPartition}: runs {@code input} once per bucket of the unit and
   * concatenates the results.
   */
  record ForEachBucket(PlanNode input) implements PlanNode {}

  default List<Variable> getOutputs() {
    return switch (this) {
      case Scan scan -> scan.outputs();
      case Values values -> values.outputs();
      case Input input -> input.outputs();
      case Expand expand -> expand.outputs();
      case UnionAll union -> union.outputs();
      case Filter _, Sort _, Limit _, Gather _, Broadcast _, ForEachBucket _ ->
          getInputs().getFirst().getOutputs();
      case Project project -> appendOutputs(List.of(), project.assignments(), Assignment::output);
      case Join join ->
          join.type() == JoinType.SEMI || join.type() == JoinType.ANTI
              ? join.left().getOutputs()
              : appendOutputs(
                  join.left().getOutputs(), join.right().getOutputs(), output -> output);
      case Aggregate aggregate ->
          appendOutputs(aggregate.keys(), aggregate.calls(), AggregateCall::output);
      case Window window ->
          appendOutputs(window.input().getOutputs(), window.calls(), WindowCall::output);
      case ForEachPartition loop ->
          appendOutputs(loop.input().getOutputs(), loop.attributes(), PartitionAttribute::output);
    };
  }

  default List<PlanNode> getInputs() {
    Checkpoints.passCheckpoint(); // Shared inputs can make a traversal exponential.
    return switch (this) {
      case Scan _, Values _, Input _ -> List.of();
      case Filter filter -> List.of(filter.input());
      case Project project -> List.of(project.input());
      case Join join -> List.of(join.left(), join.right());
      case Aggregate aggregate -> List.of(aggregate.input());
      case Expand expand -> List.of(expand.input());
      case Window window -> List.of(window.input());
      case Sort sort -> List.of(sort.input());
      case Limit limit -> List.of(limit.input());
      case UnionAll union -> union.inputs();
      case Gather gather -> List.of(gather.input());
      case Broadcast broadcast -> List.of(broadcast.input());
      case ForEachPartition loop -> List.of(loop.input());
      case ForEachBucket loop -> List.of(loop.input());
    };
  }

  /** Returns a copy of this node over {@code inputs}, which correspond to {@link #getInputs}. */
  default PlanNode replaceInputs(List<PlanNode> inputs) {
    return switch (this) {
      case Scan _, Values _, Input _ -> this;
      case Filter filter -> new Filter(inputs.getFirst(), filter.predicate());
      case Project project -> new Project(inputs.getFirst(), project.assignments());
      case Join join ->
          new Join(join.type(), inputs.getFirst(), inputs.getLast(), join.keys(), join.condition());
      case Aggregate aggregate ->
          new Aggregate(inputs.getFirst(), aggregate.keys(), aggregate.calls());
      case Expand expand -> new Expand(inputs.getFirst(), expand.outputs(), expand.projections());
      case Window window ->
          new Window(
              inputs.getFirst(),
              window.partitionBy(),
              window.orderBy(),
              window.tieBreakers(),
              window.calls());
      case Sort sort -> new Sort(inputs.getFirst(), sort.keys());
      case Limit limit -> new Limit(inputs.getFirst(), limit.offset(), limit.count());
      case UnionAll union -> new UnionAll(List.copyOf(inputs), union.outputs());
      case Gather _ -> new Gather(inputs.getFirst());
      case Broadcast _ -> new Broadcast(inputs.getFirst());
      case ForEachPartition loop -> new ForEachPartition(inputs.getFirst(), loop.attributes());
      case ForEachBucket _ -> new ForEachBucket(inputs.getFirst());
    };
  }

  /** Uses no stream, because every node calls this many times per query, often without C2. */
  private static <T> List<Variable> appendOutputs(
      List<Variable> first, List<T> items, Function<T, Variable> getOutput) {
    Variable[] outputs = first.toArray(new Variable[first.size() + items.size()]);
    for (int index = 0; index < items.size(); index++) {
      outputs[first.size() + index] = getOutput.apply(items.get(index));
    }
    return List.of(outputs);
  }
}
