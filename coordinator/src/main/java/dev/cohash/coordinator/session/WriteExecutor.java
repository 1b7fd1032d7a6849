package dev.cohash.coordinator.session;

import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.RowChange;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.Assignment;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.QueryPlan;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.query.ResultRows;
import dev.cohash.common.vector.Batch;
import dev.cohash.coordinator.query.QueryRunner;
import dev.cohash.coordinator.query.WriteInputMemory;
import dev.cohash.coordinator.transaction.Transaction;
import dev.cohash.execution.stage.WriterStage;
import dev.cohash.load.LoadBatch;
import dev.cohash.load.batch.ValueLengthCheck;
import dev.cohash.load.digest.StatementText;
import dev.cohash.load.request.WriteSource;
import dev.cohash.load.step.NodeWrite;
import dev.cohash.pgwire.ClientSession.TransactionStatus;
import dev.cohash.rpc.cluster.ClusterState;
import dev.cohash.sql.statement.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Computes the rows of one write statement, and adds them to the batch of its transaction. */
record WriteExecutor(
    Transaction transaction, QueryRunner queryRunner, StatementExecutor.Execution execution) {
  /**
   * A statement with fewer estimated rows gathers them as a query does, which prunes and hedges.
   */
  private static final long MIN_NODE_WRITE_ROW_COUNT = 100_000;

  /** Overrides that count, for tests. */
  private static final String MIN_ROW_COUNT_PROPERTY = "cohash.minNodeWriteRowCount";

  /** Returns the number of rows that {@code insert} does not skip. */
  long insertRows(Statement.Insert insert) {
    Table table = insert.table();
    LoadBatch batch = transaction.getBatchFor(table, insert.onConflict());
    List<RowChange> changes =
        List.of(
            RowChange.fromRange(
                RowChange.Kind.fromConflictAction(insert.onConflict()), 0, table.columns().size()));
    if (insert.source().readsUserTable()) {
      if (isInRowDigest()) {
        digestInsertion(insert);
      }
      return applyChanges(table, fillDefaults(insert.source(), insert.defaults()), changes);
    }
    Batch rows = queryRunner.runExactQuery(insert.source(), execution.read()).rows();
    checkLengths(table, insert.source(), changes, rows);
    return batch.insertRows(table, rows, insert.defaults(), insert.onConflict());
  }

  /**
   * Applies the {@code changes} of the rows of {@code source}, which reads {@code table}; returns
   * their count.
   */
  long modifyRows(Table table, QueryPlan source, List<RowChange> changes) {
    if (isInRowDigest()) {
      transaction.getBatch().digestStatement(table, describeStatement(), source);
    }
    return applyChanges(table, source, changes);
  }

  private long applyChanges(Table table, QueryPlan source, List<RowChange> changes) {
    // The digest covers such a statement by its text, and a resend is only compared.
    if (isResend()) {
      return 0;
    }
    QueryRunner.PlannedQuery query = queryRunner.planExactQuery(source, Set.of(), execution.read());
    if (queryRunner.estimateRowCount(query)
            >= Long.getLong(MIN_ROW_COUNT_PROPERTY, MIN_NODE_WRITE_ROW_COUNT)
        && planStage(query, changes).isPresent()) {
      return writeOnNodes(table, source, changes, query.read().state().getLoadVersion(), true);
    }
    ResultRows rows;
    try {
      rows = gatherRows(query);
    } catch (SqlException e) {
      if (e.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED
          || planStage(query, changes).isEmpty()) {
        throw e;
      }
      return writeOnNodes(table, source, changes, query.read().state().getLoadVersion(), false);
    }
    return applyResult(table, source, changes, query, rows);
  }

  /** A large result, such as that of a hash exchange, arrives in pages and is spooled. */
  private ResultRows gatherRows(QueryRunner.PlannedQuery query) {
    return queryRunner.runWithSpooler(() -> queryRunner.executeExactQuery(query)).result();
  }

  private long applyResult(
      Table table,
      QueryPlan source,
      List<RowChange> changes,
      QueryRunner.PlannedQuery query,
      ResultRows result) {
    long readVersion = query.read().state().getLoadVersion();
    try (result) {
      if (result.isSpooled() || RowChange.deletesByValue(table, changes)) {
        return transaction
            .getBatch()
            .applyPages(
                table,
                changes,
                result,
                ValueLengthCheck.listLimitedColumns(source.root(), changes),
                readVersion);
      }
      Batch rows = result.toBatch();
      checkLengths(table, source, changes, rows);
      return transaction.getBatch().applyChanges(table, changes, rows, readVersion);
    }
  }

  /** {@code canGather} is false if the query has already exceeded a limit as an exact query. */
  private long writeOnNodes(
      Table table, QueryPlan source, List<RowChange> changes, long readVersion, boolean canGather) {
    LoadBatch batch = transaction.getBatch();
    boolean readsPinnedVersion = readVersion < execution.read().state().getLoadVersion();
    if (!readsPinnedVersion) {
      batch.prepareNodeWrite(table);
    }
    // The plan no longer carries the rows that have just been staged.
    QueryRunner.PlannedQuery query =
        queryRunner.planExactQuery(source, Set.of(table.id()), execution.read());
    WriterStage stage = planStage(query, changes).orElse(null);
    if (stage == null) {
      return applyResult(table, source, changes, query, gatherRows(query));
    }
    try (WriteInputMemory memory = queryRunner.openInputMemory(query)) {
      return queryRunner.runNodeWrite(
          query,
          progressListener -> {
            WriterStage.Inputs inputs;
            try {
              inputs =
                  memory.computeInputs(
                      () ->
                          QueryComputation.runComputation(
                              () -> stage.runInputs(input -> executeInput(query, input))));
            } catch (SqlException e) {
              if (e.getSqlState() != SqlState.PROGRAM_LIMIT_EXCEEDED || !canGather) {
                throw e;
              }
              // An exact query exchanges an input that is too large to broadcast.
              return applyResult(table, source, changes, query, gatherRows(query));
            }
            NodeWrite write =
                new NodeWrite(
                    table,
                    changes,
                    new WriteSource(
                        inputs.fragment(),
                        queryRunner.estimateScannedRows(query),
                        query.deadlineNanos()),
                    inputs.coordinatorRows(),
                    query.plan().keyIndexes(),
                    ValueLengthCheck.listLimitedColumns(source.root(), changes),
                    transaction.getStatus() != TransactionStatus.IDLE
                        || execution.inStatementList(),
                    readsPinnedVersion);
            return batch.writeOnNodes(write, query.read().state().manifest(), progressListener);
          });
    }
  }

  /** Empty also if rows are lost, for which the query then fails. */
  private static Optional<WriterStage> planStage(
      QueryRunner.PlannedQuery query, List<RowChange> changes) {
    ClusterState state = query.read().state();
    // Of the rows that have one key, ON CONFLICT DO NOTHING keeps the first.
    boolean keepsOrder =
        changes.stream().anyMatch(change -> change.kind() == RowChange.Kind.INSERT_IF_ABSENT);
    return WriterStage.planStage(query.plan(), state.catalog(), state.manifest(), keepsOrder)
        .filter(_ -> query.read().incompletePartitionCount() == 0);
  }

  /** Executes {@code input}, a part of the plan of {@code query}. */
  private Batch executeInput(QueryRunner.PlannedQuery query, PlanNode input) {
    List<QueryPlan.OutputColumn> columns =
        input.getOutputs().stream()
            .map(output -> new QueryPlan.OutputColumn(output.name(), false))
            .toList();
    QueryPlan plan =
        new QueryPlan(input, columns, true, query.plan().variables())
            .withDisclosure(query.plan().disclosure());
    return queryRunner
        .executeExactQuery(new QueryRunner.PlannedQuery(plan, query.read(), query.deadlineNanos()))
        .rows();
  }

  private static QueryPlan fillDefaults(QueryPlan source, ColumnDefaults defaults) {
    if (defaults.values().isEmpty()) {
      return source;
    }
    List<Assignment> assignments =
        new ArrayList<>(Plans.createIdentityAssignments(source.root().getOutputs()));
    defaults
        .values()
        .forEach(
            (columnIndex, value) -> {
              Variable column = assignments.get(columnIndex).output();
              assignments.set(
                  columnIndex,
                  new Assignment(
                      source.variables().createVariable(column.name(), column.type()),
                      new Literal(column.type(), value)));
            });
    return new QueryPlan(
            new PlanNode.Project(source.root(), assignments),
            source.columns(),
            true,
            source.variables(),
            source.sharedDependences())
        .withDisclosure(source.disclosure());
  }

  private void checkLengths(Table table, QueryPlan source, List<RowChange> changes, Batch rows) {
    // The first attempt of a resend may have been stored by a release without this limit.
    if (!isResend()) {
      List<Integer> columnIndexes = ValueLengthCheck.listLimitedColumns(source.root(), changes);
      changes.stream()
          .filter(change -> change.kind() != RowChange.Kind.DELETE)
          .forEach(
              change -> ValueLengthCheck.checkRows(table, columnIndexes, change.selectRows(rows)));
    }
  }

  /**
   * The schema digest covers the writes of an ALTER TABLE, which a resend need not repeat. Format 4
   * also had them in the row digest.
   */
  private boolean isInRowDigest() {
    return !execution.isAlteration() || transaction.getAttempt().predatesSessionDigest();
  }

  private void digestInsertion(Statement.Insert insert) {
    Statement.WholeRowUpsert earlier = insert.earlierBinding();
    LoadBatch batch = transaction.getBatch();
    if (!insert.readsOnlyReplacedRows()) {
      batch.digestStatement(insert.table(), describeStatement(), insert.source());
    } else if (earlier == null || !isResend()) {
      batch.digestUpsert(insert.table(), describeStatement(), insert.source());
    } else {
      batch.digestUpsert(
          insert.table(),
          describeStatement(),
          insert.source(),
          earlier.columnCount(),
          queryRunner.runExactQuery(earlier.source(), execution.read()).rows(),
          earlier.defaults());
    }
  }

  private StatementText describeStatement() {
    return transaction.getAttempt().addNameContext(execution.text().get());
  }

  private boolean isResend() {
    return transaction.getAttempt().findFirstAttempt().isPresent();
  }
}
