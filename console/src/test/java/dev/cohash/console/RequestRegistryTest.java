package dev.cohash.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RequestRegistryTest {
  private static final long MARIA_ID = 1;
  private static final long PABLO_ID = 2;
  private static final WriteTracker.Counts COMMITTED = new WriteTracker.Counts(1, 0, 0);
  private static final WriteTracker.Counts ROLLED_BACK = new WriteTracker.Counts(0, 1, 0);
  private static final WriteTracker.Counts UNKNOWN = new WriteTracker.Counts(0, 0, 1);

  private final RequestRegistry registry = new RequestRegistry();

  @Test
  void repeatsAnUnknownOutcomeToTheSameUser() {
    runRequest(MARIA_ID, UNKNOWN, false);

    assertThat(runRequest(MARIA_ID, COMMITTED, false)).isEqualTo(UNKNOWN);
    assertThat(runRequest(PABLO_ID, COMMITTED, false)).isEqualTo(COMMITTED);
  }

  @Test
  void resolvesAnUnknownOutcomeUnderABatchIdOnlyByACommit() {
    runRequest(MARIA_ID, UNKNOWN, true);

    assertThat(runRequest(MARIA_ID, ROLLED_BACK, false)).isEqualTo(UNKNOWN);
    assertThat(runRequest(MARIA_ID, COMMITTED, false)).isEqualTo(COMMITTED);
  }

  @Test
  void doesNotRepeatARequestThatFailedWithoutAResult() {
    AtomicInteger runCount = new AtomicInteger();
    Function<@Nullable String, ScriptResult> script =
        _ -> {
          throw new IllegalStateException("run " + runCount.incrementAndGet());
        };
    assertThatThrownBy(() -> registry.runRequest(MARIA_ID, "id", new byte[0], () -> {}, script))
        .hasMessage("run 1");

    Response response = registry.runRequest(MARIA_ID, "id", new byte[0], () -> {}, script);

    assertThat(Response.MAPPER.readTree(response.body()).at("/error/sqlstate").asString())
        .isEqualTo("08007");
    assertThat(runCount).hasValue(1);
  }

  /** Returns the counts in the response to a request whose script would give {@code writes}. */
  private WriteTracker.Counts runRequest(
      long roleId, WriteTracker.Counts writes, boolean isIdempotent) {
    ScriptResult result =
        new ScriptResult(
            200, isIdempotent ? "batch" : null, List.of(), List.of(), null, writes, false, 0);
    Response response = registry.runRequest(roleId, "id", new byte[0], () -> {}, _ -> result);
    return Response.MAPPER.treeToValue(
        Response.MAPPER.readTree(response.body()).get("writes"), WriteTracker.Counts.class);
  }
}
