package dev.cohash.coordinator.session;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.coordinator.transaction.Transaction;
import dev.cohash.pgwire.ClientStatement;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.sql.syntax.Command;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** EXECUTE: runs the prepared statement that {@code lookup} finds at the time of each call. */
record ExecuteCommand(
    Command.Execute command,
    Transaction transaction,
    Function<String, Optional<ClientStatement>> lookup)
    implements ClientStatement {
  @Override
  public ClientStatement linkStatements(Function<String, Optional<ClientStatement>> newLookup) {
    return new ExecuteCommand(command, transaction, newLookup);
  }

  @Override
  public void checkTransactionStatus() {
    transaction.checkNotFailed();
  }

  @Override
  public List<DataType> getParameterTypes(long receiptNanos) {
    return List.of();
  }

  @Override
  public Optional<List<ResultColumn>> describeResult(
      @Nullable List<@Nullable Object> parameters, long receiptNanos) {
    return findTarget().flatMap(target -> target.describeResult(null, receiptNanos));
  }

  @Override
  public boolean isRowQuery() {
    return findTarget().filter(ClientStatement::isRowQuery).isPresent();
  }

  @Override
  public boolean isWrite() {
    return findTarget().filter(ClientStatement::isWrite).isPresent();
  }

  @Override
  public StatementResult execute(List<@Nullable Object> parameters, long receiptNanos) {
    PreparableStatement target =
        findTarget()
            .orElseThrow(
                () ->
                    new SqlException(
                        SqlState.INVALID_SQL_STATEMENT_NAME,
                        "prepared statement \"%s\" does not exist".formatted(command.name())));
    return target.executeWithArguments(command, receiptNanos);
  }

  private Optional<PreparableStatement> findTarget() {
    return lookup
        .apply(command.name())
        .filter(PreparableStatement.class::isInstance)
        .map(PreparableStatement.class::cast);
  }
}
