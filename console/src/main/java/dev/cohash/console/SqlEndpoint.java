package dev.cohash.console;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.pgwire.ClientMemory;
import dev.cohash.pgwire.SessionFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Admits and cancels the requests of {@code /api/v1/sql}. */
final class SqlEndpoint {
  private static final int MAX_RUNNING_REQUEST_COUNT = 256;
  private static final int DEFAULT_ROW_LIMIT = 10_000;
  private static final int MAX_ROW_LIMIT = 100_000;

  private record SqlBody(
      @Nullable String sql,
      @Nullable List<@Nullable String> parameters,
      @Nullable Map<String, @Nullable String> settings,
      @Nullable Boolean fixedSettings,
      @Nullable Integer rowLimit,
      @Nullable Boolean compact,
      @Nullable String requestId) {}

  private record CancelBody(@Nullable String requestId) {}

  private final SessionFactory sessions;
  private final Multiset<String> runningUsers = ConcurrentHashMultiset.create();
  private final RequestRegistry registry = new RequestRegistry();

  SqlEndpoint(SessionFactory sessions) {
    this.sessions = sessions;
  }

  Response runSql(String user, Request request) {
    admitRequest(user);
    var _ = request.completion().thenRun(() -> runningUsers.remove(user));
    return runScript(user, request);
  }

  /** A request counts until its response is sent. One role gets half of the limit. */
  private synchronized void admitRequest(String user) {
    if (runningUsers.size() >= MAX_RUNNING_REQUEST_COUNT
        || runningUsers.count(user) >= MAX_RUNNING_REQUEST_COUNT / 2) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "this coordinator is running %d of its %d HTTP requests, and role \"%s\" has %d of them"
              .formatted(
                  runningUsers.size(), MAX_RUNNING_REQUEST_COUNT, user, runningUsers.count(user)));
    }
    runningUsers.add(user);
  }

  Response cancelRequest(String user, Request request) {
    String requestId = request.readJson(CancelBody.class).requestId();
    return Response.createJson(
        200,
        Map.of(
            "cancelled",
            requestId != null && registry.cancelRequest(sessions.authorizeLogin(user), requestId)));
  }

  private Response runScript(String user, Request request) {
    SqlBody body = request.readJson(SqlBody.class);
    int rowLimit = Objects.requireNonNullElse(body.rowLimit(), DEFAULT_ROW_LIMIT);
    if (body.sql() == null) {
      throw new HttpException(400, "the field \"sql\" is required");
    }
    if (rowLimit < 1 || rowLimit > MAX_ROW_LIMIT) {
      throw new HttpException(
          400, "row_limit is %d, not 1 to %d".formatted(rowLimit, MAX_ROW_LIMIT));
    }
    ClientMemory.Account memory =
        sessions.getClientMemory().openAccount(user, _ -> request.connectionCloser().run());
    var _ = request.completion().thenRun(memory::close);
    memory.reserveBytes(ClientMemory.estimateStatementBytes(request.body().length));
    ResultEncoder encoder =
        new ResultEncoder(rowLimit, Boolean.TRUE.equals(body.compact()), memory);
    try (ScriptRunner runner =
        new ScriptRunner(
            sessions,
            createParameters(user, body),
            request.address(),
            memory,
            encoder,
            request.receiptNanos())) {
      var _ = request.disconnection().thenRun(runner::cancelScript);
      String sql = body.sql();
      Function<@Nullable String, ScriptResult> script =
          requiredBatchId ->
              runner.runScript(
                  sql,
                  body.parameters() == null ? List.of() : body.parameters(),
                  Boolean.TRUE.equals(body.fixedSettings()) && body.settings() != null
                      ? body.settings().keySet()
                      : Set.of(),
                  requiredBatchId);
      return body.requestId() == null
          ? script.apply(null).toResponse()
          : registry.runRequest(
              sessions.authorizeLogin(user),
              body.requestId(),
              request.body(),
              runner::cancelScript,
              script);
    }
  }

  /** Accepts only settings with the {@code cohash.} prefix and the time zone: never "user". */
  private static Map<String, String> createParameters(String user, SqlBody body) {
    Map<String, String> parameters = new HashMap<>(Map.of("user", user));
    if (body.settings() != null) {
      body.settings()
          .forEach(
              (name, value) -> {
                if (value == null
                    || !(name.startsWith("cohash.") || name.equalsIgnoreCase("TimeZone"))) {
                  throw new HttpException(
                      400,
                      "settings has \"%s\" = %s; it takes TimeZone and cohash.* with values that are not null"
                          .formatted(name, value));
                }
                parameters.put(name, value);
              });
    }
    return parameters;
  }
}
