package dev.cohash.console;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.google.common.base.Ascii;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response of {@code /api/v1/sql} to a request whose statements were started.
 *
 * @param status the HTTP status
 * @param unresolvedBatchId the batch id that covers everything that may have committed, if the
 *     outcome is unknown
 * @param results those of the statements before the failure, if there is one
 * @param notices those that belong to no result, such as a notice of the final commit
 * @param repeated whether this is the recorded result of an earlier copy of the request
 */
record ScriptResult(
    @JsonIgnore int status,
    @JsonIgnore @Nullable String unresolvedBatchId,
    List<ResultEncoder.Result> results,
    List<String> notices,
    Response.@Nullable ErrorDetail error,
    WriteTracker.Counts writes,
    boolean repeated,
    long elapsedMs) {
  private static final int MAX_REPEATED_BYTES = 2 << 10;
  private static final int MAX_REPEATED_MESSAGE_LENGTH = 500;

  Response toResponse() {
    return Response.createJson(status, this);
  }

  /** Returns the response to a resend, which is small enough to retain. */
  Response toRepeatedResponse() {
    Response response =
        new ScriptResult(
                status, unresolvedBatchId, results, notices, error, writes, true, elapsedMs)
            .toResponse();
    if (response.body().length <= MAX_REPEATED_BYTES) {
      return response;
    }
    return new ScriptResult(
            status,
            unresolvedBatchId,
            List.of(),
            List.of("The request had already run, and its results were too large to retain."),
            error == null
                ? null
                : new Response.ErrorDetail(
                    error.sqlstate(),
                    Ascii.truncate(error.message(), MAX_REPEATED_MESSAGE_LENGTH, "..."),
                    null),
            writes,
            true,
            elapsedMs)
        .toResponse();
  }
}
