package dev.cohash.rpc;

import com.google.common.base.Throwables;
import dev.cohash.common.codec.Ignorable;
import dev.cohash.common.codec.UnsupportedValueException;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** The serializable form of a {@link SqlException}. */
public record RemoteError(SqlState sqlState, String message, @Ignorable @Nullable String hint) {
  /** Converts {@code failure}; an unexpected exception is logged and becomes XX000. */
  public static RemoteError fromThrowable(Throwable failure) {
    if (failure instanceof CompletionException && failure.getCause() != null) {
      return fromThrowable(failure.getCause());
    }
    if (failure instanceof SqlException exception) {
      return new RemoteError(exception.getSqlState(), exception.getMessage(), exception.getHint());
    }
    if (Throwables.getRootCause(failure) instanceof UnsupportedValueException exception) {
      return new RemoteError(
          SqlState.CANNOT_CONNECT_NOW,
          String.valueOf(exception.getMessage()),
          "Retry when all processes run the same release.");
    }
    LoggerFactory.getLogger(RemoteError.class).error("Unexpected exception", failure);
    return new RemoteError(SqlState.INTERNAL_ERROR, failure.toString(), null);
  }

  public SqlException toException() {
    return new SqlException(sqlState, message, hint);
  }
}
