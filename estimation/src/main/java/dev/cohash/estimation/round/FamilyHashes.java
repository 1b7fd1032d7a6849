package dev.cohash.estimation.round;

import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createComparison;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.ManifestTotals;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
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
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Marks the pairs of a broadcast join whose rows are in one family. Both rows of such a pair, such
 * as a row and itself, are missing together, so its estimate must be scaled only once.
 */
public record FamilyHashes(Catalog catalog, Manifest manifest, VariableAllocator variables) {
  /** A hash of 16 bits adds little to the broadcast, and confuses few other pairs. */
  private static final long HASH_COUNT = 1 << 16;

  /** A plan with further outputs, which hold {@code columns} of one table by their indexes. */
  private record KeyedPlan(PlanNode node, Map<Integer, Variable> columns) {}

  /** A plan, and the hash of the family of each of its rows. */
  private record HashedPlan(PlanNode node, Expression hash) {}

  /** Returns {@code query} with a hash of the family as the last output of each such input. */
  public PlanNode addFamilyHashes(PlanNode query) {
    return Plans.transformBottomUp(
        query, node -> node instanceof PlanNode.Join join ? addHashes(join) : node);
  }

  /** Returns a predicate over the pairs of {@code join}; FALSE if it has no family hashes. */
  static Expression createIsSameFamily(PlanNode.Join join) {
    return join.left() instanceof PlanNode.Project project
            && !project.assignments().isEmpty()
            && Expressions.containsMatch(
                project.assignments().getLast().expression(),
                item ->
                    item instanceof Call hash && hash.function() == ScalarFunction.PARTITION_INDEX)
        ? createComparison(
            ScalarFunction.EQUAL,
            project.getOutputs().getLast(),
            join.right().getOutputs().getLast())
        : Literal.FALSE;
  }

  /**
   * Returns whether {@link #createIsSameFamily} holds for all pairs of {@code join} whose rows are
   * missing together. It does not for a right row and one that an earlier broadcast has added.
   */
  boolean marksDependentPairs(PlanNode.Join join) {
    return createIsSameFamily(join).equals(Literal.FALSE)
        ? !mayShareFamilies(join.left(), join.right())
        : !Plans.containsMatch(
            join.left(),
            node -> node instanceof PlanNode.Broadcast && mayShareFamilies(node, join.right()));
  }

  private boolean mayShareFamilies(PlanNode left, PlanNode right) {
    return !listRelatedTables(left, right).isEmpty();
  }

  private List<List<Table>> listRelatedTables(PlanNode left, PlanNode right) {
    return Lists.cartesianProduct(List.of(listTables(left), listTables(right))).stream()
        .filter(pair -> areRelated(pair.getFirst(), pair.getLast()))
        .toList();
  }

  /**
   * Returns whether two tables have one root, or roots that are hashed on columns of the same
   * names, other than the generic {@code id}. Any other root keys are equal only by chance.
   */
  private boolean areRelated(Table first, Table second) {
    List<String> names = listRootKeyNames(first);
    return catalog.getRootTable(first).id() == catalog.getRootTable(second).id()
        || (names.equals(listRootKeyNames(second)) && !names.equals(List.of("id")));
  }

  private List<Table> listTables(PlanNode plan) {
    return QueryScope.listScannedTables(plan, catalog).stream()
        .filter(table -> !table.isReplicated())
        .toList();
  }

  private List<String> listRootKeyNames(Table table) {
    Table root = catalog.getRootTable(table);
    return listPlacingColumns(root).stream()
        .map(index -> root.columns().get(index).name())
        .toList();
  }

  private PlanNode addHashes(PlanNode.Join join) {
    if ((join.type() != JoinType.INNER && join.type() != JoinType.LEFT)
        || !(join.right() instanceof PlanNode.Broadcast(PlanNode.Gather(PlanNode rows)))) {
      return join;
    }
    for (List<Table> tables : listRelatedTables(join.left(), rows)) {
      Optional<PlanNode> right = appendHash(rows, tables.getLast());
      Optional<PlanNode> left = right.flatMap(_ -> appendHash(join.left(), tables.getFirst()));
      if (left.isPresent()) {
        PlanNode broadcast = new PlanNode.Broadcast(new PlanNode.Gather(right.orElseThrow()));
        return Plans.selectOutputs(
            join.replaceInputs(List.of(left.get(), broadcast)), join.getOutputs());
      }
    }
    return join;
  }

  /** Returns empty unless each row of {@code plan} comes from one family of {@code table}. */
  private Optional<PlanNode> appendHash(PlanNode plan, Table table) {
    return readColumns(plan, table)
        .map(keyed -> hashFamily(keyed, table))
        .map(
            hashed -> {
              List<Assignment> assignments =
                  new ArrayList<>(Plans.createIdentityAssignments(plan.getOutputs()));
              assignments.add(
                  new Assignment(
                      variables.createVariable("family_hash", DataType.BIGINT), hashed.hash()));
              return new PlanNode.Project(hashed.node(), assignments);
            });
  }

  /** Returns the columns that decide where a row is stored, given where its parent is. */
  private List<Integer> listPlacingColumns(Table table) {
    return switch (table.distribution()) {
      case Distribution.Replicated _ -> List.of();
      case Distribution.Hashed(List<Integer> columnIndexes) -> columnIndexes;
      case Distribution.Colocated(ForeignKey parentKey) ->
          mayStartFamily(table, parentKey)
              ? Stream.concat(parentKey.columnIndexes().stream(), table.primaryKey().stream())
                  .toList()
              : parentKey.columnIndexes();
    };
  }

  /** A row whose parent key is NULL or split is hashed on its own key. */
  private boolean mayStartFamily(Table table, ForeignKey parentKey) {
    return !table.primaryKey().isEmpty()
        && (manifest.findSplitKeys(catalog.getTable(parentKey.referencedTableId())).isPresent()
            || parentKey.columnIndexes().stream()
                .anyMatch(
                    index -> ManifestTotals.getTotals(manifest).mayContainNull(table, index)));
  }

  /** Joins {@code plan} with the ancestors of {@code table}, as far as it lacks their keys. */
  private HashedPlan hashFamily(KeyedPlan plan, Table table) {
    ForeignKey parentKey = table.findParentKey().orElse(null);
    if (parentKey == null) {
      return new HashedPlan(plan.node(), createHash(getKeys(plan, listPlacingColumns(table))));
    }
    Table parent = catalog.getTable(parentKey.referencedTableId());
    List<Variable> keys = getKeys(plan, parentKey.columnIndexes());
    HashedPlan inherited = hashFamily(readParent(plan.node(), keys, parent), parent);
    if (!mayStartFamily(table, parentKey)) {
      return inherited;
    }
    List<Expression> conditions = new ArrayList<>(Lists.transform(keys, Expressions::createIsNull));
    manifest
        .findSplitKeys(parent)
        .ifPresent(split -> conditions.add(split.createIsSplit(keys.getFirst())));
    return new HashedPlan(
        inherited.node(),
        Expressions.createCase(
            Expressions.createOr(conditions),
            createHash(getKeys(plan, table.primaryKey())),
            inherited.hash()));
  }

  /** {@code keys} are outputs of {@code node} that hold the primary key of {@code parent}. */
  private KeyedPlan readParent(PlanNode node, List<Variable> keys, Table parent) {
    List<Integer> primaryKey = parent.primaryKey();
    if (primaryKey.containsAll(listPlacingColumns(parent))) {
      return new KeyedPlan(
          node, Maps.toMap(primaryKey, index -> keys.get(primaryKey.indexOf(index))));
    }
    KeyedPlan scan =
        extendScan(
            new PlanNode.Scan(parent.id(), List.of(), List.of()),
            Stream.concat(primaryKey.stream(), listPlacingColumns(parent).stream()).toList());
    List<JoinKey> joinKeys =
        Streams.zip(
                keys.stream(),
                getKeys(scan, primaryKey).stream(),
                (left, right) -> new JoinKey(left, right, false))
            .toList();
    return new KeyedPlan(
        new PlanNode.Join(JoinType.LEFT, node, scan.node(), joinKeys, Literal.TRUE),
        scan.columns());
  }

  private static List<Variable> getKeys(KeyedPlan plan, List<Integer> columnIndexes) {
    return columnIndexes.stream().map(index -> requireNonNull(plan.columns().get(index))).toList();
  }

  private static Expression createHash(List<Variable> keys) {
    List<Expression> arguments = new ArrayList<>(List.of(createBigint(HASH_COUNT)));
    arguments.addAll(keys);
    return new Call(DataType.BIGINT, ScalarFunction.PARTITION_INDEX, arguments);
  }

  /** Returns empty unless {@code node} can output the placing columns of {@code table}. */
  private Optional<KeyedPlan> readColumns(PlanNode node, Table table) {
    if (node instanceof PlanNode.Scan scan) {
      return scan.tableId() == table.id() && !table.hasDroppedHashColumn()
          ? Optional.of(extendScan(scan, listPlacingColumns(table)))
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
      Optional<KeyedPlan> input = readColumns(inputs.get(index), table);
      if (input.isPresent()
          && (!(node instanceof PlanNode.Aggregate aggregate)
              || aggregate.keys().containsAll(input.get().columns().values()))) {
        inputs.set(index, input.get().node());
        return Optional.of(passKeys(node.replaceInputs(inputs), input.get().columns()));
      }
    }
    return Optional.empty();
  }

  private KeyedPlan extendScan(PlanNode.Scan scan, List<Integer> columnIndexes) {
    Table table = catalog.getTable(scan.tableId());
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
        Maps.toMap(columnIndexes, index -> outputs.get(indexes.indexOf(index))));
  }

  /** The keys come first, so that the family hash of an earlier join stays the last output. */
  private static KeyedPlan passKeys(PlanNode node, Map<Integer, Variable> columns) {
    if (!(node instanceof PlanNode.Project project)) {
      return new KeyedPlan(node, columns);
    }
    List<Variable> added =
        columns.values().stream().filter(key -> !node.getOutputs().contains(key)).toList();
    return new KeyedPlan(
        new PlanNode.Project(
            project.input(),
            Stream.concat(
                    Plans.createIdentityAssignments(added).stream(), project.assignments().stream())
                .toList()),
        columns);
  }
}
