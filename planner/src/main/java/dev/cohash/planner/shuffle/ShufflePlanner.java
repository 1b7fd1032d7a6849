package dev.cohash.planner.shuffle;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import dev.cohash.planner.support.Barriers;
import dev.cohash.planner.support.Rewrites;
import dev.cohash.planner.support.SizeEstimator;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Chooses a site for each operator above the Gather nodes of a distributed plan. */
public final class ShufflePlanner {
  private final Exchanges exchanges;
  private final SizeEstimator sizes;

  private ShufflePlanner(Exchanges exchanges, SizeEstimator sizes) {
    this.exchanges = exchanges;
    this.sizes = sizes;
  }

  /**
   * Runs the large operators of {@code plan} on {@code backend}, and returns the distributed plan
   * that remains, in which leaves have replaced them.
   */
  public static PlanNode shuffleOperators(ShufflePlan plan, ShuffleBackend backend) {
    Exchanges exchanges = new Exchanges(backend, plan.costs(), plan.context());
    ShufflePlanner planner = new ShufflePlanner(exchanges, plan.sizes());
    List<Variable> outputs = plan.root().getOutputs();
    return plan.streamsResult()
        ? Plans.selectOutputs(planner.planResult(plan.root(), outputs), outputs)
        : planner.planForCoordinator(plan.root());
  }

  /** Leaves to the coordinator only the operators that follow the last sort, or a limit. */
  private PlanNode planResult(PlanNode node, Collection<Variable> required) {
    Set<Variable> read = new HashSet<>(required);
    read.addAll(Plans.getReferencedVariables(node));
    if (readsOrderedRows(node)) {
      return Plans.mapInputs(node, input -> planResult(input, read));
    }
    PlanNode.Sort sort =
        node instanceof PlanNode.Sort found && !found.keys().isEmpty() ? found : null;
    Relation rows = planNode(sort == null ? node : sort.input(), read);
    if (rows.isOnCoordinator() || rows.outputs().isEmpty()) {
      return exchanges.gatherRows(sort == null ? rows : exchanges.applyOnCoordinator(sort, rows));
    }
    if (sort != null) {
      rows = sortInRanges(sort, rows);
    } else if (!rows.parts().stream().allMatch(part -> part.site() instanceof Part.Ranges)) {
      rows = exchanges.colocateKeys(rows, rows.outputs());
    }
    return exchanges.backend().streamRows(rows.projectParts());
  }

  private static boolean readsOrderedRows(PlanNode node) {
    if (node instanceof PlanNode.Limit && !Barriers.isBarrier(node)) {
      return true;
    }
    return (node instanceof PlanNode.Project
            || node instanceof PlanNode.Filter
            || node instanceof PlanNode.Limit)
        && node.getInputs().stream()
            .anyMatch(input -> input instanceof PlanNode.Sort || readsOrderedRows(input));
  }

  private PlanNode planForCoordinator(PlanNode node) {
    return Plans.selectOutputs(
        exchanges.gatherRows(planNode(node, node.getOutputs())), node.getOutputs());
  }

  /** {@code required} includes the outputs of {@code node} that later operators read. */
  private Relation planNode(PlanNode node, Collection<Variable> required) {
    Set<Variable> read = new HashSet<>(required);
    read.addAll(Plans.getReferencedVariables(node));
    Relation rows =
        switch (node) {
          case PlanNode.Gather gather -> planGather(gather);
          case PlanNode.UnionAll union -> planUnion(union);
          case PlanNode.Limit limit -> planLimit(limit, read);
          default ->
              planOperator(
                  node,
                  node.getInputs().stream()
                      .map(input -> planNode(input, read))
                      .toArray(Relation[]::new));
        };
    return rows.retainOutputs(required).withRowCount(sizes.estimateRowCount(node));
  }

  private Relation planOperator(PlanNode node, Relation[] inputs) {
    if (Arrays.stream(inputs).allMatch(Relation::isOnCoordinator)) {
      return exchanges.applyOnCoordinator(node, inputs);
    }
    return switch (node) {
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Expand _ ->
          inputs[0].mapPlans(plan -> node.replaceInputs(List.of(plan)));
      case PlanNode.Join join -> new JoinShuffler(exchanges).planJoin(join, inputs[0], inputs[1]);
      case PlanNode.Aggregate aggregate ->
          new AggregateShuffler(exchanges, sizes).planAggregate(aggregate, inputs[0]);
      case PlanNode.Window window -> new WindowShuffler(exchanges).planWindow(window, inputs[0]);
      case PlanNode.Sort sort -> planSort(sort, inputs[0]);
      default -> throw new IllegalArgumentException("node is not distributed: " + node);
    };
  }

  private Relation planGather(PlanNode.Gather gather) {
    PlanNode input = planBroadcasts(gather.input());
    return exchanges.context().getProperties(gather.input()).isPartitioned()
            && exchanges.costs().isLarge(sizes.estimateRowCount(gather))
        ? Relation.createSingle(new Part.Partitions(), input, 0)
        : Relation.createSingle(new Part.Coordinator(), new PlanNode.Gather(input), 0);
  }

  private PlanNode planBroadcasts(PlanNode node) {
    return Plans.mapInputs(
        node, node instanceof PlanNode.Broadcast ? this::planForCoordinator : this::planBroadcasts);
  }

  private Relation planUnion(PlanNode.UnionAll union) {
    List<Relation> inputs =
        union.inputs().stream().map(input -> planNode(input, input.getOutputs())).toList();
    Stream<List<Variable>> columns = union.inputs().stream().map(PlanNode::getOutputs);
    if (inputs.stream().allMatch(Relation::isOnCoordinator)) {
      List<PlanNode> plans =
          Streams.zip(inputs.stream().map(exchanges::gatherRows), columns, Plans::selectOutputs)
              .toList();
      return Relation.createSingle(new Part.Coordinator(), union.replaceInputs(plans), 0);
    }
    return Streams.zip(
            inputs.stream(),
            columns.map(outputs -> Rewrites.createAssignments(union.outputs(), outputs)),
            (input, assignments) -> input.mapPlans(plan -> new PlanNode.Project(plan, assignments)))
        .reduce(Relation::appendParts)
        .orElseThrow();
  }

  /** Rows from the partitions reach the coordinator sooner without an exchange. */
  private Relation planSort(PlanNode.Sort sort, Relation input) {
    if (!exchanges.costs().isLarge(input.rowCount())
        || sort.keys().isEmpty()
        || input.parts().stream().noneMatch(part -> part.site() instanceof Part.Ranges)) {
      return exchanges.applyOnCoordinator(sort, input);
    }
    return Relation.createSingle(
        new Part.Coordinator(), exchanges.gatherRows(sortInRanges(sort, input)), 0);
  }

  private Relation sortInRanges(PlanNode.Sort sort, Relation input) {
    return exchanges
        .exchangeByOrder(input, sort.keys(), exchanges.sampleKeys(input, sort.keys()))
        .mapPlans(plan -> new PlanNode.Sort(plan, sort.keys()));
  }

  private Relation planLimit(PlanNode.Limit limit, Set<Variable> read) {
    if (Barriers.isBarrier(limit)) {
      return planNode(limit.input(), read).mapPlans(Barriers::createBarrier);
    }
    PlanNode.Sort sort = limit.input() instanceof PlanNode.Sort node ? node : null;
    List<SortKey> keys = sort == null ? List.of() : sort.keys();
    read.addAll(Plans.getSortVariables(keys));
    Relation rows = planNode(sort == null ? limit.input() : sort.input(), read);
    long offset = limit.offset();
    if (!rows.isOnCoordinator()) {
      if (!keys.isEmpty() && offset > 0 && exchanges.costs().isLarge((double) offset)) {
        rows = selectPositions(rows, keys, limit);
        offset = 0;
      } else if (limit.count() != null && !rows.isInPartitions()) {
        rows = rows.mapPlans(plan -> Plans.keepFirstRows(limit, plan));
      }
    }
    PlanNode gathered = exchanges.gatherRows(rows);
    return Relation.createSingle(
        new Part.Coordinator(),
        new PlanNode.Limit(
            sort == null ? gathered : new PlanNode.Sort(gathered, keys), offset, limit.count()),
        0);
  }

  /** Returns the rows whose positions in the order of {@code keys} are within {@code limit}. */
  private Relation selectPositions(Relation rows, List<SortKey> keys, PlanNode.Limit limit) {
    Variable position = exchanges.context().createVariable("row_number", DataType.BIGINT);
    WindowCall call = WindowCall.createRankingCall(position, WindowCall.Function.ROW_NUMBER);
    long lastPosition =
        LongMath.saturatedAdd(limit.offset(), requireNonNullElse(limit.count(), Long.MAX_VALUE));
    Expression isSelected =
        Expressions.createAnd(
            Expressions.createComparison(
                ScalarFunction.GREATER, position, Expressions.createBigint(limit.offset())),
            Expressions.createComparison(
                ScalarFunction.LESS_OR_EQUAL, position, Expressions.createBigint(lastPosition)));
    return new WindowShuffler(exchanges)
        .planWindow(new PlanNode.Window(limit.input(), List.of(), keys, List.of(call)), rows)
        .mapPlans(plan -> new PlanNode.Filter(plan, isSelected));
  }
}
