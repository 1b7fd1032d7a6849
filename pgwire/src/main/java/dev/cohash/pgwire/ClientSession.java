package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.type.DataType;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One client's settings and transaction. Failures are {@code SqlException}s. Only {@link
 * #cancelStatement} may be called from another thread.
 */
public interface ClientSession extends AutoCloseable {
  /**
   * The application name of {@code cohash sql}. Its driver always sends the machine's time zone,
   * which the session ignores so that the role's default applies.
   */
  String SHELL_APPLICATION_NAME = "cohash sql";

  enum TransactionStatus {
    IDLE,
    IN_TRANSACTION,
    FAILED;

    public void checkNotFailed() {
      if (this == FAILED) {
        throw new SqlException(
            SqlState.IN_FAILED_SQL_TRANSACTION,
            "current transaction is aborted, commands ignored until end of transaction block");
      }
    }
  }

  /**
   * Parses the statements of {@code sql}.
   *
   * @param parameterTypes the types of {@code $1...} that the client declared; null to infer one
   * @param receiptNanos the {@link System#nanoTime} from which the first statement's deadline
   *     counts
   */
  List<ClientStatement> parseStatements(
      String sql, List<@Nullable DataType> parameterTypes, long receiptNanos);

  /** Commits the work since the last call, unless BEGIN has opened a transaction. */
  void commitImplicitTransaction();

  /** Discards the transaction's work after an error; an explicit transaction becomes FAILED. */
  void abortTransaction();

  TransactionStatus getTransactionStatus();

  /** Returns the settings that the protocol reports to the client whenever they change. */
  Map<String, String> getReportedSettings();

  ZoneId getTimeZone();

  /** Returns the settings by which the text of a parameter is read. */
  InputSettings getInputSettings();

  /**
   * Notes that the client gets every result that it has asked for. A cancellation holds until then,
   * and has no effect from then until the next statement.
   */
  default void endRequest() {}

  /** Notes that the results are sent, and that the session waits for its client. */
  void recordIdle();

  /** Returns the session's process id in the upper half, and a secret in the lower. */
  long getCancelKey();

  /** Makes the running statement, if any, fail with SQLSTATE 57014. */
  void cancelStatement();

  @Override
  void close();
}
