package dev.cohash.engine;

import com.google.common.collect.Lists;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.operator.Layouts;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/**
 * Merges the partial results of a fragment. They have one of two forms, which their column types
 * tell apart: the output of the fragment's plan, or the <em>partition rows</em> that its topmost
 * aggregation reads. For a few partitions the second is several times smaller, because it has no
 * moments yet. See journal/large-results.md.
 */
final class PartialResults {
  /** Each worker has its own table of all groups, and those tables are merged again. */
  private static final int MIN_ROWS_PER_WORKER = 500_000;

  private PartialResults() {}

  /** Returns the plan of the partition rows, if they are a form of the fragment's result. */
  static Optional<PlanNode> findPartitionRows(Fragment fragment) {
    if (fragment.mergePlan() == null || !(fragment.plan() instanceof PlanNode.Aggregate top)) {
      return Optional.empty();
    }
    PlanNode rows = top.input() instanceof PlanNode.Project project ? project.input() : top.input();
    return rows instanceof PlanNode.ForEachPartition loop
            && loop.input() instanceof PlanNode.Aggregate
            && !getTypes(rows).equals(getTypes(top))
        ? Optional.of(rows)
        : Optional.empty();
  }

  /** Returns the output of the fragment's plan for the union of the results' partitions. */
  static Batch mergeResults(Fragment fragment, List<Batch> results, ExecutionContext context) {
    long rowCount = results.stream().mapToLong(Batch::rowCount).sum();
    int workerCount = (int) Math.min(context.parallelism(), rowCount / MIN_ROWS_PER_WORKER);
    if (workerCount < 2 || fragment.mergePlan() == null) {
      return mergeSerially(fragment, results, context);
    }
    List<CompletableFuture<Batch>> parts =
        Lists.partition(results, Math.max(4, Math.ceilDiv(results.size(), workerCount))).stream()
            .map(
                part ->
                    CompletableFuture.supplyAsync(
                        () -> mergeSerially(fragment, part, context), context.executor()))
            .toList();
    try {
      return mergeSerially(fragment, parts.stream().map(CompletableFuture::join).toList(), context);
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /** Like {@link #mergeResults}, but keeps partition rows as they are while that is smaller. */
  static Batch combineResults(Fragment fragment, List<Batch> results, ExecutionContext context) {
    List<DataType> types = results.getFirst().types();
    List<DataType> mergedTypes = getTypes(fragment.plan());
    long rowCount = results.stream().mapToLong(Batch::rowCount).sum();
    long minGroupCount = results.stream().mapToLong(Batch::rowCount).max().orElseThrow();
    boolean keepsRows =
        rowCount > MIN_ROWS_PER_WORKER / 2
            && !types.equals(mergedTypes)
            && results.stream().allMatch(result -> result.types().equals(types))
            && (minGroupCount > MIN_ROWS_PER_WORKER / 2
                || rowCount * types.size() <= 2 * minGroupCount * mergedTypes.size());
    return keepsRows
        ? Batch.concatenateBatches(types, results)
        : mergeResults(fragment, results, context);
  }

  private static Batch mergeSerially(
      Fragment fragment, List<Batch> results, ExecutionContext context) {
    List<Batch> outputs = new ArrayList<>(results);
    findPartitionRows(fragment)
        .ifPresent(
            rows -> {
              List<DataType> types = getTypes(rows);
              List<Batch> partitionRows =
                  results.stream().filter(result -> result.types().equals(types)).toList();
              if (outputs.removeIf(result -> result.types().equals(types))) {
                outputs.add(
                    executeOver(
                        fragment.plan(), PlanNode.ForEachPartition.class, partitionRows, context));
              }
            });
    PlanNode mergePlan = fragment.mergePlan();
    return mergePlan == null || outputs.size() == 1
        ? Batch.concatenateBatches(getTypes(fragment.plan()), outputs)
        : executeOver(mergePlan, PlanNode.Input.class, outputs, context);
  }

  /** Executes {@code plan} with {@code batches} in place of its node of class {@code source}. */
  private static Batch executeOver(
      PlanNode plan,
      Class<? extends PlanNode> source,
      List<Batch> batches,
      ExecutionContext context) {
    return Engine.executePlan(
        Plans.transformBottomUp(
            plan, node -> source.isInstance(node) ? readAll(node.getOutputs(), batches) : node),
        List.of(),
        context);
  }

  /** Returns a plan that reads {@code batches} one after another, without copying them. */
  private static PlanNode readAll(List<Variable> outputs, List<Batch> batches) {
    Batch noRows = Batch.fromRows(Layouts.getTypes(outputs), List.of());
    return new PlanNode.UnionAll(
        Stream.concat(Stream.of(noRows), batches.stream())
            .<PlanNode>map(batch -> new PlanNode.Values(outputs, batch))
            .toList(),
        outputs);
  }

  private static List<DataType> getTypes(PlanNode plan) {
    return Layouts.getTypes(plan.getOutputs());
  }
}
