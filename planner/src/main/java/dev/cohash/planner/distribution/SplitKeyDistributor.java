package dev.cohash.planner.distribution;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PartitionKey;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.manifest.SplitKeys;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.planner.rewrite.PredicatePushdown;
import dev.cohash.planner.support.Barriers;
import dev.cohash.planner.support.Joins;
import dev.cohash.planner.support.PlannerContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Distributes the operators that split keys affect. Such an operator is planned twice: for the
 * regular keys, where it stays inside the partitions, and for the split and NULL keys, whose rows
 * span partitions. Only the scan of a root table is needed for correctness; without the other
 * rules, the general ones would gather the rows of all keys.
 *
 * @param distributeNode distributes any logical plan
 * @param distributeOperator distributes a logical plan without applying this class to its top node
 */
record SplitKeyDistributor(
    PlannerContext context,
    Function<PlanNode, SplitPlan> distributeNode,
    Function<PlanNode, SplitPlan> distributeOperator) {

  /** Returns empty if split keys do not affect the top operator of {@code node}. */
  Optional<SplitPlan> distributePlan(PlanNode node) {
    return switch (node) {
      case PlanNode.Filter(PlanNode.Window window, _) ->
          distributeGroups(node, window.input(), window.partitionBy());
      case PlanNode.Scan _, PlanNode.Filter _ -> distributeRootScan(node);
      case PlanNode.Aggregate aggregate ->
          distributeGroups(node, aggregate.input(), aggregate.keys())
              .or(() -> new DistinctKeyCounts(this, context).distributeAggregate(aggregate));
      case PlanNode.Window window -> distributeGroups(node, window.input(), window.partitionBy());
      case PlanNode.Join join -> distributeJoin(join);
      default -> Optional.empty();
    };
  }

  /** Skips the copies in the partitions, and takes the rows of split keys from the manifest. */
  private Optional<SplitPlan> distributeRootScan(PlanNode node) {
    PlanNode leaf = node;
    while (leaf instanceof PlanNode.Filter filter) {
      leaf = filter.input();
    }
    if (!(leaf instanceof PlanNode.Scan scan)) {
      return Optional.empty();
    }
    return context
        .findSplitKeys(scan.tableId())
        .map(splitKeys -> distributeRootScan(node, addKeyColumn(scan, splitKeys), splitKeys));
  }

  private SplitPlan distributeRootScan(PlanNode node, PlanNode.Scan scan, SplitKeys splitKeys) {
    Variable key = scan.outputs().get(scan.columnIndexes().indexOf(splitKeys.getColumnIndex()));
    PlanNode rows = replaceScan(node, scan);
    List<SplitPlan> parts = new ArrayList<>();
    new KeyRestriction(List.of(splitKeys), true)
        .restrictPlan(rows, key)
        .ifPresent(
            regular ->
                parts.add(SplitPlan.createLocal(Plans.selectOutputs(regular, node.getOutputs()))));
    if (new KeyRestriction(List.of(splitKeys), false).restrictPlan(rows, key).isPresent()) {
      PlanNode values =
          Plans.createValues(
              scan.outputs(),
              splitKeys.getRowsByKey().values().stream()
                  .map(row -> scan.columnIndexes().stream().map(row::get).toList())
                  .toList());
      PlanNode splitRows = replaceScan(node, values);
      parts.add(SplitPlan.createGlobal(Plans.selectOutputs(splitRows, node.getOutputs())));
    }
    return SplitPlan.concatenatePlans(node.getOutputs(), parts, context);
  }

  private PlanNode.Scan addKeyColumn(PlanNode.Scan scan, SplitKeys splitKeys) {
    if (scan.columnIndexes().contains(splitKeys.getColumnIndex())) {
      return scan;
    }
    Variable key = context.createVariable("root_key", splitKeys.getKeyType());
    return new PlanNode.Scan(
        scan.tableId(),
        Stream.concat(scan.columnIndexes().stream(), Stream.of(splitKeys.getColumnIndex()))
            .toList(),
        Stream.concat(scan.outputs().stream(), Stream.of(key)).toList());
  }

  private static PlanNode replaceScan(PlanNode plan, PlanNode replacement) {
    return Plans.transformBottomUp(
        plan, node -> node instanceof PlanNode.Scan ? replacement : node);
  }

  private Optional<SplitPlan> distributeGroups(
      PlanNode operator, PlanNode input, List<Variable> keys) {
    PlanProperties properties = context.getProperties(input);
    boolean staysLocal =
        switch (properties.getLocality(keys)) {
          case Locality.Confined(int tableId) -> keepsPlacement(properties, tableId);
          case Locality.ConfinedUnlessNull(int tableId, _) -> keepsPlacement(properties, tableId);
          case Locality.Spanning _ -> false;
        };
    if (staysLocal) {
      return Optional.empty();
    }
    for (Variable key : keys) {
      List<SplitKeys> splitKeys = listSplitKeys(properties, key);
      if (!splitKeys.isEmpty()) {
        return Optional.of(
            distributeBranches(
                operator, splitKeys, restriction -> restriction.restrictInput(operator, key)));
      }
    }
    return Optional.empty();
  }

  private Optional<SplitPlan> distributeJoin(PlanNode.Join join) {
    PlanProperties left = context.getProperties(join.left());
    PlanProperties right = context.getProperties(join.right());
    if (Joins.isColocated(
        left,
        right,
        join.keys(),
        key ->
            context.findSplitKeys(key.tableId()).isEmpty()
                && keepsPlacement(left, key.tableId())
                && keepsPlacement(right, key.tableId()))) {
      return Optional.empty();
    }
    for (JoinKey key : join.keys()) {
      List<SplitKeys> leftKeys = listSplitKeys(left, key.left());
      List<SplitKeys> rightKeys = listSplitKeys(right, key.right());
      List<SplitKeys> splitKeys =
          Stream.concat(leftKeys.stream(), rightKeys.stream()).distinct().toList();
      if (!splitKeys.isEmpty()
          && isHashedLike(left, key.left(), splitKeys.getFirst())
          && isHashedLike(right, key.right(), splitKeys.getFirst())) {
        Optional<SplitPlan> lookup =
            splitKeys.size() == 1 && leftKeys.equals(rightKeys)
                ? joinRootCopies(join, key)
                : Optional.empty();
        return lookup.or(
            () ->
                Optional.of(
                    distributeBranches(
                        join,
                        splitKeys,
                        restriction ->
                            restriction.restrictInputs(removeNullKeys(join, key), key))));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns false if a join may have moved rows of {@code tableId} to another root's split keys.
   */
  private boolean keepsPlacement(PlanProperties properties, int tableId) {
    int rootId = context.getCatalog().getRootTable(context.getCatalog().getTable(tableId)).id();
    return properties.getPartitionKeys().stream()
        .allMatch(key -> key.kind() != PartitionKey.Kind.SPLIT_KEY || key.tableId() == rootId);
  }

  /** Returns whether a regular value of {@code variable} is stored where such a root key is. */
  private static boolean isHashedLike(
      PlanProperties properties, Variable variable, SplitKeys splitKeys) {
    List<DataType> hashTypes = List.of(PartitionHash.getHashType(splitKeys.getKeyType()));
    return splitKeys.isComparable(variable.type())
        && properties.getPartitionKeys().stream()
            .anyMatch(
                key ->
                    key.hashTypes().equals(hashTypes)
                        && key.columns().getFirst().contains(variable));
  }

  /** Right rows with a NULL key match nothing, so they need not be gathered with the split keys. */
  private PlanNode.Join removeNullKeys(PlanNode.Join join, JoinKey key) {
    if (key.nullsEqual()
        || join.type() == JoinType.FULL
        || !context.getProperties(join.right()).isNullable(key.right())) {
      return join;
    }
    PlanNode right =
        PredicatePushdown.addPredicate(join.right(), Expressions.createIsNotNull(key.right()));
    return new PlanNode.Join(join.type(), join.left(), right, join.keys(), join.condition());
  }

  /** Joins each left row with the root row in its own partition, be that a copy or not. */
  private Optional<SplitPlan> joinRootCopies(PlanNode.Join join, JoinKey key) {
    if (join.type() == JoinType.FULL) {
      return Optional.empty();
    }
    Optional<Integer> rootId = findRootTable(context.getProperties(join.right()), key.right());
    return readRootCopies(join.right(), rootId.orElseThrow())
        .filter(right -> findRootTable(context.getProperties(right), key.right()).equals(rootId))
        .flatMap(
            right ->
                Optional.of(distributeNode.apply(join.left()))
                    .filter(left -> left.global() == null)
                    .map(SplitPlan::getOnlyPart)
                    .filter(
                        left ->
                            findRootTable(context.getProperties(left), key.left()).equals(rootId))
                    .map(left -> SplitPlan.createLocal(join.replaceInputs(List.of(left, right)))));
  }

  /** Returns a local plan that includes the copies, if each row derives from one root row alone. */
  private Optional<PlanNode> readRootCopies(PlanNode node, int rootId) {
    return switch (node) {
      case PlanNode.Scan scan when scan.tableId() == rootId -> Optional.of(node);
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Limit _ ->
          node instanceof PlanNode.Limit && !Barriers.isBarrier(node)
              ? Optional.empty()
              : readRootCopies(node.getInputs().getFirst(), rootId)
                  .map(input -> node.replaceInputs(List.of(input)));
      case PlanNode.Join join when join.type() != JoinType.FULL ->
          readRootCopies(join.left(), rootId)
              .flatMap(
                  left ->
                      Optional.of(distributeNode.apply(join.right()))
                          .filter(right -> right.local() == null)
                          .map(right -> Sites.moveToNodes(right.getOnlyPart(), context))
                          .map(right -> join.replaceInputs(List.of(left, right))));
      default -> Optional.empty();
    };
  }

  SplitPlan distributeBranches(
      PlanNode operator,
      List<SplitKeys> splitKeys,
      Function<KeyRestriction, Optional<PlanNode>> restrictOperator) {
    List<SplitPlan> branches =
        KeyRestriction.createBoth(splitKeys).stream()
            .flatMap(restriction -> restrictOperator.apply(restriction).stream())
            .map(distributeOperator)
            .toList();
    return SplitPlan.concatenatePlans(operator.getOutputs(), branches, context);
  }

  /** Returns the split keys that {@code key} may hold. */
  Optional<SplitKeys> findSplitKeys(PlanProperties properties, Variable key) {
    return listSplitKeys(properties, key).stream().findFirst();
  }

  /** Returns the split keys of each root table whose primary key {@code key} holds. */
  private List<SplitKeys> listSplitKeys(PlanProperties properties, Variable key) {
    return streamRootTables(properties, key)
        .flatMap(tableId -> context.findSplitKeys(tableId).stream())
        .filter(splitKeys -> splitKeys.isComparable(key.type()))
        .toList();
  }

  /** Returns the id of the table with split keys whose primary key {@code variable} holds. */
  private static Optional<Integer> findRootTable(PlanProperties properties, Variable variable) {
    return streamRootTables(properties, variable).findFirst();
  }

  private static Stream<Integer> streamRootTables(PlanProperties properties, Variable variable) {
    return properties.getPartitionKeys().stream()
        .filter(key -> key.kind() == PartitionKey.Kind.SPLIT_KEY)
        .filter(key -> key.columns().getFirst().contains(variable))
        .map(PartitionKey::tableId)
        .distinct();
  }
}
