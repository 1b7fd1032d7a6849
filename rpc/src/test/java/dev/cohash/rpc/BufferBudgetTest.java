package dev.cohash.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

final class BufferBudgetTest {
  private static final long MIB = 1 << 20;

  private final BufferBudget budget = new BufferBudget(2048 * MIB);
  private final List<BufferBudget.Account> accounts =
      Stream.generate(budget::openAccount).limit(50).toList();

  @Test
  void servesAHealthyPeerBesidePausedOnes() {
    assertThat(accounts.stream().limit(5).mapToLong(BufferBudgetTest::fillQueue).sum())
        .isBetween(128 * MIB, 160 * MIB);

    assertThat(budget.openAccount().tryQueueBytes(Transport.MAX_MESSAGE_BYTES)).isTrue();
  }

  @Test
  void boundsAllQueuesButForHeartbeatsUntilConnectionsClose() {
    assertThat(accounts.stream().mapToLong(BufferBudgetTest::fillQueue).sum()).isEqualTo(200 * MIB);
    BufferBudget.Account later = budget.openAccount();
    assertThat(later.tryQueueBytes(MIB)).isFalse();
    assertThat(later.tryQueueBytes(1000)).isTrue();

    accounts.forEach(BufferBudget.Account::closeAccount);
    // The writes of a closed connection fail afterward.
    accounts.forEach(account -> account.releaseQueuedBytes(8 * MIB));

    assertThat(fillQueue(later)).isEqualTo(64 * MIB);
    assertThat(
            Stream.generate(budget::openAccount)
                .limit(50)
                .mapToLong(BufferBudgetTest::fillQueue)
                .sum())
        .isEqualTo(128 * MIB);
  }

  @Test
  void countsIncompleteFramesWithTheQueues() {
    assertThat(
            accounts.stream()
                .limit(21)
                .filter(account -> account.setInboundBytes(50 * MIB))
                .count())
        .isEqualTo(20);
    assertThat(accounts.getLast().tryQueueBytes(MIB)).isFalse();
    assertThat(accounts.getLast().setInboundBytes(1000)).isTrue();

    assertThat(accounts.getFirst().setInboundBytes(0)).isTrue();
    assertThat(accounts.getLast().tryQueueBytes(MIB)).isTrue();
  }

  private static long fillQueue(BufferBudget.Account account) {
    long byteCount = 0;
    while (account.tryQueueBytes(8 * MIB)) {
      byteCount += 8 * MIB;
    }
    return byteCount;
  }
}
