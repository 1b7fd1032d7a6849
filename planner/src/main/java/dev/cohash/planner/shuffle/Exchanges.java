package dev.cohash.planner.shuffle;

import dev.cohash.common.plan.ExchangeSink;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.common.vector.Batch;
import dev.cohash.planner.support.PlannerContext;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Moves relations between sites. */
record Exchanges(
    ShuffleBackend backend, ShuffleCosts costs, PlannerContext context, TextSampler texts) {
  Exchanges(ShuffleBackend backend, ShuffleCosts costs, PlannerContext context) {
    this(backend, costs, context, new TextSampler(backend, context));
  }

  /** Measures the texts of {@code rows}, unless the costs trust the estimate. */
  double estimateRowBytes(Relation rows) {
    return Math.max(
        Relation.estimateRowBytes(rows.outputs()),
        costs.trustsRowBytes() ? 0 : texts.measureTextBytes(rows));
  }

  int chooseRangeCount(Relation rows) {
    return costs.chooseRangeCount(rows.rowCount(), estimateRowBytes(rows));
  }

  Relation exchangeByHash(Relation rows, List<Variable> keys, int rangeCount) {
    return exchangeRows(
        rows, new ExchangeSink.ByHash(keys, rangeCount), new Part.Ranges(rangeCount, keys));
  }

  /** Returns {@code rows} in ranges, of which one has all rows that agree on {@code keys}. */
  Relation colocateKeys(Relation rows, List<Variable> keys) {
    return rows.findRanges(keys).isPresent()
        ? rows
        : exchangeByHash(rows, keys, keys.isEmpty() ? 1 : chooseRangeCount(rows));
  }

  /** Returns {@code rows} in ranges that ascend by {@code keys}, of which {@code sample} is. */
  Relation exchangeByOrder(Relation rows, List<SortKey> keys, KeySample sample) {
    Relation measured = rows.withRowCount(sample.estimateRowCount());
    Batch boundaries = sample.selectBoundaries(chooseRangeCount(measured));
    return exchangeRows(
        measured,
        new ExchangeSink.ByOrder(keys, boundaries),
        new Part.Ranges(boundaries.rowCount() + 1, List.of()));
  }

  private Relation exchangeRows(
      Relation rows, ExchangeSink.Partitioning partitioning, Part.Ranges site) {
    int inputIndex = backend.exchangeRows(rows.projectParts(), partitioning, site.rangeCount());
    return Relation.createSingle(
        site, new PlanNode.Input(inputIndex, rows.outputs()), rows.rowCount());
  }

  KeySample sampleKeys(Relation rows, List<SortKey> keys) {
    return costs.trustsRowBytes()
        ? backend.sampleKeys(rows.projectParts(), keys)
        : texts.sampleKeyPrefixes(rows, keys);
  }

  /** Returns a plan of all {@code rows} for the coordinator. */
  PlanNode gatherRows(Relation rows) {
    if (rows.isInPartitions()) {
      return new PlanNode.Gather(rows.getOnlyPlan());
    }
    return rows.parts().size() == 1 && rows.isOnCoordinator()
        ? rows.parts().getFirst().plan()
        : backend.collectRows(rows.projectParts());
  }

  /** Returns a plan of all {@code rows} for any site. */
  PlanNode broadcastRows(Relation rows) {
    return backend.collectRows(rows.projectParts());
  }

  /** Returns {@code operator} on the coordinator, over {@code inputs}. */
  Relation applyOnCoordinator(PlanNode operator, Relation... inputs) {
    return Relation.createSingle(
        new Part.Coordinator(),
        operator.replaceInputs(Arrays.stream(inputs).map(this::gatherRows).toList()),
        0);
  }

  List<Variable> copyVariables(List<Variable> variables) {
    return variables.stream().map(context::copyVariable).toList();
  }

  /** Returns {@code rows}, a plan for ranges, with the index of the range as {@code output}. */
  static PlanNode appendRangeIndex(PlanNode rows, Variable output) {
    PlanNode index = new PlanNode.Input(ShuffleBackend.RANGE_INDEX_INPUT, List.of(output));
    return new PlanNode.Join(JoinType.INNER, rows, index, List.of(), Literal.TRUE);
  }

  static List<SortKey> createAscendingKeys(List<Variable> variables) {
    return variables.stream().map(variable -> new SortKey(variable, false, false)).toList();
  }

  /** Returns the keys of a join on which NULL equals NULL. */
  static List<JoinKey> createJoinKeys(List<Variable> left, List<Variable> right) {
    return IntStream.range(0, left.size())
        .mapToObj(index -> new JoinKey(left.get(index), right.get(index), true))
        .toList();
  }
}
