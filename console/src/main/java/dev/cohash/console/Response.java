package dev.cohash.console;

import dev.cohash.common.error.SqlException;
import dev.cohash.pgwire.StatementFailures;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;

/** A complete HTTP response. */
record Response(int status, String contentType, byte[] body) {
  static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** The SQLSTATE classes of failures that a later attempt may not meet. */
  private static final List<String> TRANSIENT_CLASSES = List.of("080", "40", "53", "57P");

  record ErrorDetail(String sqlstate, String message, @Nullable String hint) {
    static ErrorDetail fromException(SqlException error) {
      return new ErrorDetail(error.getSqlState().getCode(), error.getMessage(), error.getHint());
    }
  }

  static Response createJson(int status, Object body) {
    return new Response(status, "application/json", MAPPER.writeValueAsBytes(body));
  }

  static Response createError(Throwable failure) {
    SqlException error = StatementFailures.toSqlException(failure);
    return createJson(getStatus(error), Map.of("error", ErrorDetail.fromException(error)));
  }

  static int getStatus(SqlException error) {
    if (error instanceof HttpException httpError) {
      return httpError.getStatus();
    }
    return switch (error.getSqlState()) {
      case INVALID_AUTHORIZATION_SPECIFICATION, INVALID_PASSWORD -> 401;
      case INSUFFICIENT_PRIVILEGE -> 403;
      case INTERNAL_ERROR, DATA_CORRUPTED, IO_ERROR -> 500;
      default ->
          TRANSIENT_CLASSES.stream().anyMatch(error.getSqlState().getCode()::startsWith)
              ? 503
              : 400;
    };
  }
}
