package dev.cohash.pgwire;

import dev.cohash.common.query.ResultColumn;
import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A parsed statement, which may be executed many times. */
public interface ClientStatement {
  List<DataType> getParameterTypes();

  /** Returns the result columns for {@code parameters}, or empty if the statement has no rows. */
  Optional<List<ResultColumn>> describeResult(@Nullable List<@Nullable Object> parameters);

  /**
   * Executes the statement.
   *
   * @param parameters boxed values of {@link #getParameterTypes}
   * @param receiptNanos the {@link System#nanoTime} from which the deadline counts
   */
  StatementResult execute(List<@Nullable Object> parameters, long receiptNanos);
}
