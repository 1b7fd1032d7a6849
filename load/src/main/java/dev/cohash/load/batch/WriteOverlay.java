package dev.cohash.load.batch;

import com.google.common.collect.Streams;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.key.DistinctKeys;
import dev.cohash.load.spool.RowPage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Makes a query see the uncommitted writes of its own batch. Each scan of a written table becomes
 * the stored rows that the batch neither deletes nor replaces, united with the rows of the batch,
 * which the plan carries as it does those of a temporary table. See journal/own-writes.md.
 */
public record WriteOverlay(BatchRows batchRows, Catalog catalog, VariableAllocator variables) {
  private static final int MAX_ROW_COUNT = 100_000;
  private static final int MAX_BYTE_COUNT = 16 << 20;

  /** Returns whether the writes to {@code table} are few enough for a plan to carry. */
  public static boolean isWithinLimits(BatchRows batchRows, Table table) {
    long deletedCount =
        batchRows.listDeletions(table).stream().mapToLong(DeletedKeys.Page::keyCount).sum();
    return batchRows.countRows(table.id()) + deletedCount <= MAX_ROW_COUNT
        && batchRows.estimateByteCount(table) <= MAX_BYTE_COUNT;
  }

  /** Returns whether a plan that scans {@code tableIds} can carry the writes that affect them. */
  public static boolean canOverlay(BatchRows batchRows, Set<Integer> tableIds, Catalog catalog) {
    return catalog.tables().stream()
        .filter(table -> tableIds.contains(table.id()))
        .allMatch(
            table ->
                isWithinLimits(batchRows, table)
                    && table.findParentKey().filter(table::cascadesDeletes).stream()
                        .allMatch(
                            key ->
                                canOverlay(batchRows, Set.of(key.referencedTableId()), catalog)));
  }

  public PlanNode rewritePlan(PlanNode plan) {
    return Plans.transformBottomUp(
        plan,
        node ->
            node instanceof PlanNode.Scan scan
                ? rewriteScan(scan)
                : Plans.mapExpressions(node, this::rewriteSubqueries));
  }

  private Expression rewriteSubqueries(Expression expression) {
    return Expressions.mapSubqueryPlans(expression, this::rewritePlan);
  }

  private PlanNode rewriteScan(PlanNode.Scan scan) {
    Table table = catalog.getTable(scan.tableId());
    PlanNode stored = createScan(table);
    List<Variable> columns = stored.getOutputs();
    List<Expression> removals = new ArrayList<>(listDeletionConditions(table, columns));
    boolean isTruncated = batchRows.getTruncatedTableIds().contains(table.id());
    List<RowPage> pages = batchRows.readRows(table).toList();
    if (removals.isEmpty() && pages.isEmpty() && !isTruncated) {
      return scan;
    }
    pages.forEach(page -> LoadContext.checkTableUnchanged(page.table(), catalog));
    checkDistinctKeys(table, pages);
    List<Batch> writtenRows =
        pages.stream().map(page -> page.rows().selectColumns(scan.columnIndexes())).toList();
    if (isTruncated) {
      return new PlanNode.Values(
          scan.outputs(),
          Batch.concatenateBatches(
              scan.outputs().stream().map(Variable::type).toList(), writtenRows));
    }
    if (!table.primaryKey().isEmpty()) {
      matchKeys(
              selectVariables(columns, table.primaryKey()),
              pages.stream().map(RowPage::getKeys).toList())
          .ifPresent(removals::add);
    }
    PlanNode kept =
        Plans.createFilter(
            stored, Expressions.createAnd(removals.stream().map(Expressions::createNot).toList()));
    List<Variable> keptOutputs = selectVariables(columns, scan.columnIndexes());
    if (pages.isEmpty()) {
      return new PlanNode.Project(
          kept,
          Streams.zip(scan.outputs().stream(), keptOutputs.stream(), Assignment::new).toList());
    }
    return new PlanNode.UnionAll(
        List.of(Plans.selectOutputs(kept, keptOutputs), createValues(writtenRows)), scan.outputs());
  }

  /**
   * Returns conditions on the {@code columns} of a stored row, any of which means it is deleted.
   */
  private List<Expression> listDeletionConditions(Table table, List<Variable> columns) {
    List<Expression> conditions = new ArrayList<>();
    matchDeletedKeys(table, selectVariables(columns, table.primaryKey()))
        .ifPresent(conditions::add);
    table
        .findParentKey()
        .filter(table::cascadesDeletes)
        .ifPresent(key -> conditions.addAll(listCascadeConditions(table, key, columns)));
    return conditions;
  }

  private List<Expression> listCascadeConditions(
      Table table, ForeignKey parentKey, List<Variable> columns) {
    Table parent = catalog.getTable(parentKey.referencedTableId());
    List<Expression> key = new ArrayList<>(selectVariables(columns, parentKey.columnIndexes()));
    for (int position : catalog.findPadding(table, parentKey).positions()) {
      key.set(position, Expressions.createTrimmedKey(key.get(position)));
    }
    List<Expression> conditions = new ArrayList<>();
    matchDeletedKeys(parent, key).ifPresent(conditions::add);
    ForeignKey ancestorKey = parent.findParentKey().filter(parent::cascadesDeletes).orElse(null);
    if (ancestorKey != null) {
      PlanNode parents = createScan(parent);
      List<Expression> parentConditions =
          listCascadeConditions(parent, ancestorKey, parents.getOutputs());
      if (!parentConditions.isEmpty()) {
        conditions.add(
            createExists(
                Plans.createFilter(parents, Expressions.createOr(parentConditions)),
                selectVariables(parents.getOutputs(), parent.primaryKey()),
                key));
      }
    }
    return conditions;
  }

  /** The commit would fail too, and until then no query may see two rows with one key. */
  private static void checkDistinctKeys(Table table, List<RowPage> pages) {
    if (table.primaryKey().isEmpty() || pages.isEmpty()) {
      return;
    }
    List<Batch> keys = pages.stream().map(RowPage::getKeys).toList();
    int[] keyIndexes =
        DistinctKeys.findKeys(Batch.concatenateBatches(keys.getFirst().types(), keys)).keyIndexes();
    int rowNumber = 0;
    for (RowPage page : pages) {
      for (int rowIndex = 0; rowIndex < page.rows().rowCount(); rowIndex++, rowNumber++) {
        if (keyIndexes[rowNumber] != rowNumber) {
          throw page.createKeyConflict(rowIndex, "it occurs earlier in this batch");
        }
      }
    }
  }

  private Optional<Expression> matchDeletedKeys(Table table, List<? extends Expression> key) {
    if (!isWithinLimits(batchRows, table)) {
      throw new SqlException(
          SqlState.FEATURE_NOT_SUPPORTED,
          "a statement cannot see the writes of its transaction to table \"%s\", which exceed %d rows or %d MiB"
              .formatted(table.name(), MAX_ROW_COUNT, MAX_BYTE_COUNT >> 20),
          "Commit the writes first.");
    }
    return matchKeys(
        key, batchRows.listDeletions(table).stream().map(DeletedKeys.Page::readKeys).toList());
  }

  private Optional<Expression> matchKeys(List<? extends Expression> key, List<Batch> keys) {
    if (keys.isEmpty()) {
      return Optional.empty();
    }
    PlanNode values = createValues(keys);
    return Optional.of(createExists(values, values.getOutputs(), key));
  }

  private static Expression createExists(
      PlanNode rows, List<Variable> innerKey, List<? extends Expression> outerKey) {
    List<Expression> equalities =
        Streams.zip(
                innerKey.stream(),
                outerKey.stream(),
                (inner, outer) -> Expressions.createComparison(ScalarFunction.EQUAL, inner, outer))
            .toList();
    return new Subquery.Exists(Plans.createFilter(rows, Expressions.createAnd(equalities)));
  }

  private PlanNode createScan(Table table) {
    return new PlanNode.Scan(
        table.id(),
        IntStream.range(0, table.columns().size()).boxed().toList(),
        table.columns().stream()
            .map(column -> variables.createVariable(column.name(), column.type()))
            .toList());
  }

  private PlanNode createValues(List<Batch> batches) {
    List<DataType> types = batches.getFirst().types();
    return new PlanNode.Values(
        types.stream().map(type -> variables.createVariable("written", type)).toList(),
        Batch.concatenateBatches(types, batches));
  }

  private static List<Variable> selectVariables(
      List<Variable> columns, List<Integer> columnIndexes) {
    return columnIndexes.stream().map(columns::get).toList();
  }
}
