package dev.cohash.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class RequestRegistryTest {
  private static final WriteTracker.Counts COMMITTED = new WriteTracker.Counts(1, 0, 0);
  private static final WriteTracker.Counts ROLLED_BACK = new WriteTracker.Counts(0, 1, 0);
  private static final WriteTracker.Counts UNKNOWN = new WriteTracker.Counts(0, 0, 1);

  private final RequestRegistry registry = new RequestRegistry();

  @Test
  void repeatsAnUnknownOutcomeToTheSameUser() {
    runRequest("maria", UNKNOWN, false);

    assertThat(runRequest("maria", COMMITTED, false)).isEqualTo(UNKNOWN);
    assertThat(runRequest("pablo", COMMITTED, false)).isEqualTo(COMMITTED);
  }

  @Test
  void resolvesAnUnknownOutcomeUnderABatchIdOnlyByACommit() {
    runRequest("maria", UNKNOWN, true);

    assertThat(runRequest("maria", ROLLED_BACK, false)).isEqualTo(UNKNOWN);
    assertThat(runRequest("maria", COMMITTED, false)).isEqualTo(COMMITTED);
  }

  @Test
  void doesNotRepeatARequestThatFailedWithoutAResult() {
    AtomicInteger runCount = new AtomicInteger();
    Supplier<ScriptResult> script =
        () -> {
          throw new IllegalStateException("run " + runCount.incrementAndGet());
        };
    assertThatThrownBy(() -> registry.runRequest("maria", "id", new byte[0], () -> {}, script))
        .hasMessage("run 1");

    Response response = registry.runRequest("maria", "id", new byte[0], () -> {}, script);

    assertThat(Response.MAPPER.readTree(response.body()).at("/error/sqlstate").asString())
        .isEqualTo("08007");
    assertThat(runCount).hasValue(1);
  }

  /** Returns the counts in the response to a request whose script would give {@code writes}. */
  private WriteTracker.Counts runRequest(
      String user, WriteTracker.Counts writes, boolean isIdempotent) {
    ScriptResult result =
        new ScriptResult(200, isIdempotent, List.of(), List.of(), null, writes, false, 0);
    Response response = registry.runRequest(user, "id", new byte[0], () -> {}, () -> result);
    return Response.MAPPER.treeToValue(
        Response.MAPPER.readTree(response.body()).get("writes"), WriteTracker.Counts.class);
  }
}
