package dev.cohash.pgwire;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.memory.MemoryPool;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** The limit of a role is 100 MB. A query that runs inside another is concurrent with it. */
class LargeResultQueueTest {
  private static final int MEGABYTE = 1_000_000;
  private static final Duration LONG_TIMEOUT = Duration.ofHours(1);

  private final ClientMemory memory = new ClientMemory(new MemoryPool(300 * MEGABYTE));

  @Test
  void largeQueryWaitsIfItDoesNotFitBesideThoseOfItsRole() {
    BooleanSupplier third =
        () -> {
          assertThat(startsQuery("maria", 30, LONG_TIMEOUT, () -> true)).isFalse();
          assertThat(startsQuery("maria", 4, LONG_TIMEOUT, () -> true)).isTrue();
          assertThat(startsQuery("maria", 500, Duration.ofSeconds(3), () -> true)).isTrue();
          return startsQuery("pablo", 500, LONG_TIMEOUT, () -> true);
        };
    BooleanSupplier second = () -> startsQuery("maria", 40, LONG_TIMEOUT, third);

    assertThat(startsQuery("maria", 40, LONG_TIMEOUT, second)).isTrue();
    assertThat(startsQuery("maria", 500, LONG_TIMEOUT, third)).as("after the others").isTrue();
  }

  @Test
  void largeQueryWaitsWhileUnsentResultsExceedTheShare() {
    try (ClientMemory.Account unread = memory.openAccount("maria", _ -> {})) {
      unread.reserveBytes(110 * MEGABYTE);
      assertThat(startsQuery("maria", 10, LONG_TIMEOUT, () -> true)).isFalse();
      assertThat(startsQuery("maria", 4, LONG_TIMEOUT, () -> true)).isTrue();
    }
    assertThat(startsQuery("maria", 10, LONG_TIMEOUT, () -> true)).isTrue();
  }

  /** Returns false if the query has to wait, and otherwise the result of {@code body}. */
  private boolean startsQuery(String user, int megabytes, Duration timeout, BooleanSupplier body) {
    try (ClientMemory.Account account = memory.openAccount(user, _ -> {})) {
      return account.runQuery(
          () -> (long) megabytes * MEGABYTE,
          System.nanoTime() + timeout.toNanos(),
          () -> {
            throw new CancellationException();
          },
          body::getAsBoolean);
    } catch (CancellationException _) {
      return false;
    }
  }
}
