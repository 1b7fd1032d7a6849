package dev.cohash.pgwire;

import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A parsed statement, which may be executed many times. {@code receiptNanos} is the {@link
 * System#nanoTime} at which the client's request arrived; it is the same for all calls that lead to
 * one execution, and the deadline counts from it.
 */
public interface ClientStatement {
  /** Fails if the transaction has failed, unless this statement ends it. */
  void checkTransactionStatus();

  List<DataType> getParameterTypes(long receiptNanos);

  /**
   * Returns the result columns, or empty if the statement has no rows.
   *
   * @param parameters null if their values are not yet known
   */
  Optional<List<ResultColumn>> describeResult(
      @Nullable List<@Nullable Object> parameters, long receiptNanos);

  /** Runs {@code decoder} of parameter values, until a cancellation or the statement's deadline. */
  default <T> T decodeParameters(long receiptNanos, Supplier<T> decoder) {
    return decoder.get();
  }

  /**
   * Returns this statement for a connection whose prepared statements {@code lookup} finds by name.
   */
  default ClientStatement linkStatements(Function<String, Optional<ClientStatement>> lookup) {
    return this;
  }

  /** Makes later executions read the literals by the current TimeZone and DateStyle. */
  default void fixLiteralSettings() {}

  /** Returns the cursor of a FETCH, whose columns only the connection knows. */
  default Optional<String> findFetchedCursorName() {
    return Optional.empty();
  }

  /** Returns whether the statement reads rows and returns them as its result. */
  default boolean isRowQuery() {
    return false;
  }

  /** Returns whether the statement may change what a later query of its transaction reads. */
  default boolean isWrite() {
    return false;
  }

  /** Executes the statement with boxed values of {@link #getParameterTypes}. */
  StatementResult execute(List<@Nullable Object> parameters, long receiptNanos);
}
