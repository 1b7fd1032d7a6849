package dev.cohash.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The routes under {@code /api/v1/queries}. Those that change a query return the user's list. */
record SavedQueryEndpoint(SavedQueryStore store) {
  private static final int MAX_NAME_CHARS = 100;
  private static final int MAX_SQL_CHARS = 50_000;

  private record SaveBody(
      @Nullable String name, @Nullable String sql, @Nullable String expectedSql) {}

  private record NameBody(@Nullable String name) {}

  private record IdBody(@Nullable String id) {}

  Response listQueries(String user) {
    return Response.createJson(200, Map.of("queries", store.listQueries(user)));
  }

  Response findQuery(String user, Request request) {
    String id = checkField("id", request.readJson(IdBody.class).id(), MAX_NAME_CHARS);
    return Response.createJson(
        200,
        store
            .findQuery(user, id)
            .orElseThrow(
                () ->
                    new HttpException(
                        404,
                        "no saved query has the id \"%s\"; it may have been deleted"
                            .formatted(id))));
  }

  Response saveQuery(String user, Request request) {
    SaveBody body = request.readJson(SaveBody.class);
    String name = checkField("name", body.name(), MAX_NAME_CHARS);
    String sql = checkField("sql", body.sql(), MAX_SQL_CHARS);
    if (sql.toLowerCase(Locale.ROOT).contains("password")) {
      throw new HttpException(400, "a text that contains \"password\" is never saved");
    }
    String expectedSql = body.expectedSql();
    if (expectedSql != null && !expectedSql.isEmpty()) {
      String _ = checkField("expected_sql", expectedSql, MAX_SQL_CHARS);
    }
    try {
      store.saveQuery(user, name, sql, expectedSql);
    } catch (SqlException e) {
      throw e.getSqlState() == SqlState.SERIALIZATION_FAILURE
          ? new HttpException(409, String.valueOf(e.getMessage()))
          : e;
    }
    return listQueries(user);
  }

  Response deleteQuery(String user, Request request) {
    store.deleteQuery(
        user, checkField("name", request.readJson(NameBody.class).name(), MAX_NAME_CHARS));
    return listQueries(user);
  }

  private static String checkField(String field, @Nullable String value, int maxLength) {
    if (value == null || value.isBlank()) {
      throw new HttpException(400, "the field \"%s\" must not be blank".formatted(field));
    }
    if (value.length() > maxLength) {
      throw new HttpException(
          400,
          "the field \"%s\" has %d characters; the limit is %d"
              .formatted(field, value.length(), maxLength));
    }
    if (!UTF_8.newEncoder().canEncode(value)) {
      throw new HttpException(
          400, "the field \"%s\" has an unpaired Unicode surrogate".formatted(field));
    }
    return value;
  }
}
