package dev.cohash.coordinator.session;

import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import dev.cohash.pgwire.ClientStatement;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.sql.syntax.Command;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * PREPARE: fixes the parameter and result types of {@code body}, and returns it to the connection.
 */
record PrepareCommand(Command.Prepare command, ClientStatement body) implements ClientStatement {
  @Override
  public void checkTransactionStatus() {
    body.checkTransactionStatus();
  }

  @Override
  public List<DataType> getParameterTypes(long receiptNanos) {
    return List.of();
  }

  @Override
  public Optional<List<ResultColumn>> describeResult(
      @Nullable List<@Nullable Object> parameters, long receiptNanos) {
    return Optional.empty();
  }

  @Override
  public StatementResult execute(List<@Nullable Object> parameters, long receiptNanos) {
    body.fixLiteralSettings();
    var _ = body.getParameterTypes(receiptNanos);
    var _ = body.describeResult(null, receiptNanos);
    return new StatementResult.Prepare(command.name(), body, command.statement().sql().length());
  }
}
