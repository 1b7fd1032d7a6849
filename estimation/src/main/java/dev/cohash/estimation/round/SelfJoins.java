package dev.cohash.estimation.round;

import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createComparison;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Marks the pairs of a broadcast self-join whose rows are in one family. Both rows of such a pair,
 * such as a row and itself, are missing together, so its estimate must be scaled only once.
 */
public record SelfJoins(Catalog catalog, Manifest manifest, VariableAllocator variables) {
  /** A hash of 16 bits adds little to the broadcast, and confuses few other pairs. */
  private static final long HASH_COUNT = 1 << 16;

  /** A plan with further outputs, which are the columns that place a row of one table. */
  private record KeyedPlan(PlanNode node, List<Variable> keys) {}

  /** Returns {@code query} with a hash of the family as the last output of each such input. */
  public PlanNode addFamilyHashes(PlanNode query) {
    return Plans.transformBottomUp(
        query, node -> node instanceof PlanNode.Join join ? addHashes(join) : node);
  }

  /** Returns a predicate over the pairs of {@code join}; FALSE if it has no family hashes. */
  static Expression createIsSameFamily(PlanNode.Join join) {
    return join.left() instanceof PlanNode.Project project
            && !project.assignments().isEmpty()
            && project.assignments().getLast().expression() instanceof Call hash
            && hash.function() == ScalarFunction.PARTITION_INDEX
        ? createComparison(
            ScalarFunction.EQUAL,
            project.getOutputs().getLast(),
            join.right().getOutputs().getLast())
        : Literal.FALSE;
  }

  private PlanNode addHashes(PlanNode.Join join) {
    if ((join.type() != JoinType.INNER && join.type() != JoinType.LEFT)
        || !(join.right() instanceof PlanNode.Broadcast(PlanNode.Gather(PlanNode rows)))) {
      return join;
    }
    for (Table table : catalog.tables()) {
      List<Integer> columnIndexes = listPlacingColumns(table);
      Optional<KeyedPlan> right =
          columnIndexes.isEmpty() ? Optional.empty() : readColumns(rows, table, columnIndexes);
      Optional<KeyedPlan> left = right.flatMap(_ -> readColumns(join.left(), table, columnIndexes));
      if (left.isPresent()) {
        PlanNode broadcast =
            new PlanNode.Broadcast(new PlanNode.Gather(appendHash(right.orElseThrow(), rows)));
        return Plans.selectOutputs(
            join.replaceInputs(List.of(appendHash(left.get(), join.left()), broadcast)),
            join.getOutputs());
      }
    }
    return join;
  }

  /** The children of a split key are placed one by one, so their parent key says nothing. */
  private List<Integer> listPlacingColumns(Table table) {
    return switch (table.distribution()) {
      case Distribution.Replicated _ -> List.of();
      case Distribution.Hashed(List<Integer> columnIndexes) -> columnIndexes;
      case Distribution.Colocated(ForeignKey parentKey) ->
          !manifest.splitRows().isEmpty()
                  && !table.primaryKey().isEmpty()
                  && catalog.getRootTable(table).id() == parentKey.referencedTableId()
              ? table.primaryKey()
              : parentKey.columnIndexes();
    };
  }

  private PlanNode appendHash(KeyedPlan plan, PlanNode original) {
    List<Expression> arguments = new ArrayList<>(List.of(createBigint(HASH_COUNT)));
    arguments.addAll(plan.keys());
    List<Assignment> assignments =
        new ArrayList<>(Plans.createIdentityAssignments(original.getOutputs()));
    assignments.add(
        new Assignment(
            variables.createVariable("family_hash", DataType.BIGINT),
            new Call(DataType.BIGINT, ScalarFunction.PARTITION_INDEX, arguments)));
    return new PlanNode.Project(plan.node(), assignments);
  }

  /** Returns empty unless each row of {@code node} comes from one family of {@code table}. */
  private Optional<KeyedPlan> readColumns(PlanNode node, Table table, List<Integer> columnIndexes) {
    if (node instanceof PlanNode.Scan scan) {
      return scan.tableId() == table.id()
          ? Optional.of(extendScan(scan, table, columnIndexes))
          : Optional.empty();
    }
    int inputCount =
        switch (node) {
          case PlanNode.Filter _, PlanNode.Project _, PlanNode.Window _, PlanNode.Aggregate _ -> 1;
          case PlanNode.Join join when join.type() != JoinType.FULL ->
              join.type() == JoinType.INNER ? 2 : 1;
          default -> 0;
        };
    for (int index = 0; index < inputCount; index++) {
      List<PlanNode> inputs = new ArrayList<>(node.getInputs());
      Optional<KeyedPlan> input = readColumns(inputs.get(index), table, columnIndexes);
      if (input.isPresent()
          && (!(node instanceof PlanNode.Aggregate aggregate)
              || aggregate.keys().containsAll(input.get().keys()))) {
        inputs.set(index, input.get().node());
        return Optional.of(passKeys(node.replaceInputs(inputs), input.get().keys()));
      }
    }
    return Optional.empty();
  }

  private KeyedPlan extendScan(PlanNode.Scan scan, Table table, List<Integer> columnIndexes) {
    List<Integer> indexes = new ArrayList<>(scan.columnIndexes());
    List<Variable> outputs = new ArrayList<>(scan.outputs());
    for (int columnIndex : columnIndexes) {
      if (!indexes.contains(columnIndex)) {
        indexes.add(columnIndex);
        outputs.add(variables.createVariable("key", table.columns().get(columnIndex).type()));
      }
    }
    return new KeyedPlan(
        new PlanNode.Scan(table.id(), indexes, outputs),
        columnIndexes.stream().map(index -> outputs.get(indexes.indexOf(index))).toList());
  }

  /** The keys come first, so that the family hash of an earlier join stays the last output. */
  private static KeyedPlan passKeys(PlanNode node, List<Variable> keys) {
    if (!(node instanceof PlanNode.Project project)) {
      return new KeyedPlan(node, keys);
    }
    List<Variable> added = keys.stream().filter(key -> !node.getOutputs().contains(key)).toList();
    return new KeyedPlan(
        new PlanNode.Project(
            project.input(),
            Stream.concat(
                    Plans.createIdentityAssignments(added).stream(), project.assignments().stream())
                .toList()),
        keys);
  }
}
