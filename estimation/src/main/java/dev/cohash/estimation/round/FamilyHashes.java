package dev.cohash.estimation.round;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.ManifestTotals;
import dev.cohash.common.plan.AggregateCall;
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
import dev.cohash.estimation.bounds.relation.SampleKey;
import dev.cohash.estimation.bounds.source.UnseenMatches;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Hashes the families of both rows of each pair of a broadcast join. The placement hash includes
 * neither the table nor the column, so rows with equal keys are missing together, as a row and
 * itself are. The estimate of such a pair must be scaled only once.
 */
public record FamilyHashes(Catalog catalog, Manifest manifest, VariableAllocator variables) {
  private static final String HASH_NAME = "family_hash";

  /** A plan with further outputs, which hold {@code columns} of one table by their indexes. */
  private record KeyedPlan(PlanNode node, Map<Integer, Variable> columns) {}

  /** A plan, and the hash of the family of each of its rows. */
  private record HashedPlan(PlanNode node, Expression hash) {}

  /** Returns {@code query} with a hash in each broadcast whose outputs lack its family's key. */
  public PlanNode addFamilyHashes(PlanNode query) {
    return Plans.transformBottomUp(
        query, node -> node instanceof PlanNode.Join join ? addRightHash(join) : node);
  }

  /**
   * Returns the input of a Gather with a hash in the left input of each join to a broadcast that
   * {@code isSample}. That hash may take a join, which a complete broadcast is thus spared.
   */
  PlanNode addLeftHashes(PlanNode plan, Predicate<PlanNode> isSample) {
    if (plan instanceof PlanNode.Broadcast || plan.getInputs().isEmpty()) {
      return plan;
    }
    PlanNode node =
        plan.replaceInputs(
            plan.getInputs().stream().map(input -> addLeftHashes(input, isSample)).toList());
    if (!(node instanceof PlanNode.Join join)
        || !isSample.test(join.right())
        || !hasWeightedPairs(join)) {
      return node;
    }
    return hashRows(join.left())
        .map(
            left ->
                Plans.selectOutputs(
                    join.replaceInputs(List.of(appendHash(left, join.left()), join.right())),
                    join.getOutputs()))
        .orElse(join);
  }

  /** Returns whether both hashes are available, after {@link #addLeftHashes}. */
  boolean marksDependentPairs(PlanNode.Join join) {
    return hasWeightedPairs(join)
        && findRightHash(join).isPresent()
        && hashRows(join.left()).isPresent();
  }

  /**
   * @param hashKeys the left keys, if they decide the partition of their matches
   */
  UnseenMatches.Families describeFamilies(PlanNode.Join join, Optional<List<JoinKey>> hashKeys) {
    Expression unknown = Expressions.createNull(DataType.BIGINT);
    return new UnseenMatches.Families(
        findAppendedHash(join.left()).orElse(unknown),
        hashKeys
            .map(keys -> SampleKey.createHash(Lists.transform(keys, JoinKey::left)))
            .or(() -> findRightHash(join))
            .orElse(unknown));
  }

  private boolean hasWeightedPairs(PlanNode.Join join) {
    return join.right() instanceof PlanNode.Broadcast(PlanNode.Gather(PlanNode rows))
        && !listTables(rows).isEmpty()
        && switch (join.type()) {
          case INNER, LEFT -> true;
          case SEMI, ANTI ->
              new PropertyDeriver(catalog, manifest)
                  .getProperties(join.right())
                  .isUnique(Lists.transform(join.keys(), JoinKey::right));
          case FULL -> false;
        };
  }

  private Optional<Expression> findRightHash(PlanNode.Join join) {
    if (!(join.right() instanceof PlanNode.Broadcast(PlanNode.Gather(PlanNode rows)))) {
      return Optional.empty();
    }
    return findAppendedHash(rows)
        .or(
            () ->
                hashRows(rows)
                    .map(HashedPlan::hash)
                    .filter(hash -> rows.getOutputs().containsAll(Expressions.getVariables(hash))));
  }

  private static Optional<Expression> findAppendedHash(PlanNode plan) {
    return plan instanceof PlanNode.Project project
            && !project.assignments().isEmpty()
            && project.assignments().getLast().output().name().equals(HASH_NAME)
            && Plans.containsMatch(project, FamilyHashes::computesHash)
        ? Optional.of(project.getOutputs().getLast())
        : Optional.empty();
  }

  /** No query can call that function, whatever names it gives its columns. */
  private static boolean computesHash(PlanNode node) {
    return node instanceof PlanNode.Project project
        && project.assignments().stream()
            .anyMatch(
                item ->
                    Expressions.containsMatch(
                        item.expression(),
                        operand ->
                            operand instanceof Call call
                                && call.function() == ScalarFunction.PARTITION_INDEX));
  }

  private PlanNode addRightHash(PlanNode.Join join) {
    if (!hasWeightedPairs(join) || findRightHash(join).isPresent()) {
      return join;
    }
    PlanNode rows = join.right().getInputs().getFirst().getInputs().getFirst();
    return hashRows(rows)
        .map(right -> new PlanNode.Broadcast(new PlanNode.Gather(appendHash(right, rows))))
        .map(
            broadcast ->
                Plans.selectOutputs(
                    join.replaceInputs(List.of(join.left(), broadcast)), join.getOutputs()))
        .orElse(join);
  }

  /** Returns the outputs of {@code original}, followed by the hash. */
  private PlanNode appendHash(HashedPlan hashed, PlanNode original) {
    List<Assignment> assignments =
        new ArrayList<>(Plans.createIdentityAssignments(original.getOutputs()));
    assignments.add(
        new Assignment(variables.createVariable(HASH_NAME, DataType.BIGINT), hashed.hash()));
    return new PlanNode.Project(hashed.node(), assignments);
  }

  /** Returns empty unless each row of {@code plan} comes from one family, or from none. */
  private Optional<HashedPlan> hashRows(PlanNode plan) {
    List<Table> tables = listTables(plan);
    if (tables.isEmpty()) {
      return Optional.of(new HashedPlan(plan, Expressions.createNull(DataType.BIGINT)));
    }
    return tables.stream()
        // The rows of such a table may be in other partitions than the ancestors that they join.
        .sorted(
            Comparator.comparing(
                table -> table.findParentKey().filter(key -> mayStartFamily(table, key)).isEmpty()))
        .flatMap(
            table ->
                readColumns(plan, node -> readScan(node, table))
                    .map(keyed -> hashFamily(keyed, table))
                    .stream())
        .findFirst()
        .or(
            () ->
                readColumns(plan, this::hashBranches)
                    .map(
                        keyed ->
                            new HashedPlan(keyed.node(), getKeys(keyed, List.of(0)).getFirst())));
  }

  /** Returns empty unless {@code node} is a union whose branches can be hashed. */
  private Optional<KeyedPlan> hashBranches(PlanNode node) {
    if (!(node instanceof PlanNode.UnionAll union) || listTables(union).isEmpty()) {
      return Optional.empty();
    }
    List<PlanNode> branches =
        union.inputs().stream()
            .flatMap(branch -> hashRows(branch).map(hashed -> appendHash(hashed, branch)).stream())
            .toList();
    List<Variable> outputs = new ArrayList<>(union.outputs());
    outputs.add(variables.createVariable("key", DataType.BIGINT));
    return branches.size() < union.inputs().size()
        ? Optional.empty()
        : Optional.of(
            new KeyedPlan(new PlanNode.UnionAll(branches, outputs), Map.of(0, outputs.getLast())));
  }

  /** Returns the partitioned tables that {@code plan} reads, other than through a broadcast. */
  private List<Table> listTables(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Broadcast _ -> List.of();
      case PlanNode.Scan scan ->
          Stream.of(catalog.getTable(scan.tableId()))
              .filter(table -> !table.isReplicated())
              .toList();
      default ->
          plan.getInputs().stream()
              .flatMap(input -> listTables(input).stream())
              .distinct()
              .sorted(Comparator.comparingInt(Table::id))
              .toList();
    };
  }

  /** Returns the columns that decide where a row is stored, given where its parent is. */
  private List<Integer> listPlacingColumns(Table table) {
    return switch (table.distribution()) {
      case Distribution.Replicated _ -> List.of();
      case Distribution.Hashed(List<Integer> columnIndexes) -> columnIndexes;
      case Distribution.Colocated(ForeignKey parentKey) ->
          mayStartFamily(table, parentKey)
              ? Stream.concat(parentKey.columnIndexes().stream(), listOwnKeyColumns(table).stream())
                  .distinct()
                  .toList()
              : parentKey.columnIndexes();
    };
  }

  /** Without a primary key, all values of a row are its key. */
  private static List<Integer> listOwnKeyColumns(Table table) {
    return table.primaryKey().isEmpty()
        ? IntStream.range(0, table.columns().size())
            .filter(index -> !table.columns().get(index).isDropped())
            .boxed()
            .toList()
        : table.primaryKey();
  }

  /** A row whose parent key is NULL or split is hashed on its own key. */
  private boolean mayStartFamily(Table table, ForeignKey parentKey) {
    return manifest.findSplitKeys(catalog.getTable(parentKey.referencedTableId())).isPresent()
        || parentKey.columnIndexes().stream()
            .anyMatch(index -> ManifestTotals.getTotals(manifest).mayContainNull(table, index));
  }

  /** Joins {@code plan} with the ancestors of {@code table}, as far as it lacks their keys. */
  private HashedPlan hashFamily(KeyedPlan plan, Table table) {
    ForeignKey parentKey = table.findParentKey().orElse(null);
    if (parentKey == null) {
      return new HashedPlan(
          plan.node(), SampleKey.createHash(getKeys(plan, listPlacingColumns(table))));
    }
    Table parent = catalog.getTable(parentKey.referencedTableId());
    List<Variable> keys = new ArrayList<>(getKeys(plan, parentKey.columnIndexes()));
    PlanNode node = plan.node();
    for (int position : catalog.findPadding(table, parentKey).positions()) {
      Expression trimmed = Expressions.createTrimmedKey(keys.get(position));
      keys.set(position, variables.createVariable("key", trimmed.type()));
      node = Plans.appendAssignments(node, List.of(new Assignment(keys.get(position), trimmed)));
    }
    HashedPlan inherited = hashFamily(readParent(node, keys, parent), parent);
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
            Expressions.createOr(conditions), hashOwnKey(plan, table), inherited.hash()));
  }

  /** The hash of a key with a NULL is NULL, so the values of a whole row are hashed one by one. */
  private static Expression hashOwnKey(KeyedPlan plan, Table table) {
    List<Variable> keys = getKeys(plan, listOwnKeyColumns(table));
    return SampleKey.createHash(
        table.primaryKey().isEmpty()
            ? Lists.transform(
                keys,
                key ->
                    Expressions.createCoalesce(
                        SampleKey.createHash(List.of(key)), Expressions.createBigint(-1)))
            : keys);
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

  /**
   * Returns empty unless {@code node} is a scan that can output the placing columns of {@code
   * table}.
   */
  private Optional<KeyedPlan> readScan(PlanNode node, Table table) {
    return node instanceof PlanNode.Scan scan
            && scan.tableId() == table.id()
            && !table.hasDroppedHashColumn()
        ? Optional.of(extendScan(scan, listPlacingColumns(table)))
        : Optional.empty();
  }

  /**
   * Returns empty unless {@code node} can output the columns that {@code reader} adds to an input.
   */
  private Optional<KeyedPlan> readColumns(
      PlanNode node, Function<PlanNode, Optional<KeyedPlan>> reader) {
    Optional<KeyedPlan> keyed = reader.apply(node);
    if (keyed.isPresent()) {
      return keyed;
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
      Optional<KeyedPlan> input = readColumns(inputs.get(index), reader);
      if (input.isPresent()
          && (!(node instanceof PlanNode.Aggregate aggregate)
              || new PropertyDeriver(catalog, manifest)
                  .getProperties(input.get().node())
                  .getDependentVariables(aggregate.keys())
                  .containsAll(input.get().columns().values()))) {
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
    List<Variable> added =
        columns.values().stream().filter(key -> !node.getOutputs().contains(key)).toList();
    if (node
        instanceof
        PlanNode.Aggregate(PlanNode input, List<Variable> keys, List<AggregateCall> calls)) {
      return new KeyedPlan(
          new PlanNode.Aggregate(
              input, Stream.concat(keys.stream(), added.stream()).toList(), calls),
          columns);
    }
    if (!(node instanceof PlanNode.Project project)) {
      return new KeyedPlan(node, columns);
    }
    return new KeyedPlan(
        new PlanNode.Project(
            project.input(),
            Stream.concat(
                    Plans.createIdentityAssignments(added).stream(), project.assignments().stream())
                .toList()),
        columns);
  }
}
