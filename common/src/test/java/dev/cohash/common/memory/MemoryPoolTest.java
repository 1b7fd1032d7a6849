package dev.cohash.common.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.error.SqlException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(100);
  private final MemoryAccount first = pool.openAccount();
  private final MemoryAccount second = pool.openAccount();

  @Test
  void accountsShareTheCapacity() {
    assertThat(first.tryReserveBytes(60)).isTrue();
    assertThat(second.tryReserveBytes(41)).isFalse();
    first.releaseBytes(1);
    assertThat(second.tryReserveBytes(41)).isTrue();
    first.close();
    first.releaseBytes(59);
    assertThat(pool.getAvailableBytes()).isEqualTo(59);
  }

  @Test
  void requestWaitsForARelease() {
    first.reserveBytes(60, () -> {});
    second.reserveBytes(70, first::close);
    assertThat(second.getReservedBytes()).isEqualTo(70);
  }

  @Test
  void revocationErrorDescribesThePoolAtTheRevocation() {
    first.reserveBytes(70, () -> {});
    second.reserveBytes(25, () -> {});
    assertThat(second.tryClaimBytes(10)).isTrue();
    second.close();
    assertThatThrownBy(first::checkRevocation)
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.getHint()).isEqualTo(MemoryPool.CONTENTION_HINT));
  }

  @Test
  void holderOfMostOfThePoolGetsNoContentionError() {
    first.reserveBytes(76, () -> {});
    second.reserveBytes(24, () -> {});
    assertThat(first.createExhaustionError("full").getHint()).isEqualTo(MemoryPool.LIMIT_HINT);
    assertThat(second.createExhaustionError("full").getHint())
        .isEqualTo(MemoryPool.CONTENTION_HINT);
  }

  @Test
  void checkpointEndsTheWait() {
    first.reserveBytes(60, () -> {});
    assertThatThrownBy(
            () ->
                second.reserveBytes(
                    50,
                    () -> {
                      throw new CancellationException();
                    }))
        .isInstanceOf(CancellationException.class);
    assertThat(pool.getAvailableBytes()).isEqualTo(40);
  }

  @Test
  void requestAboveTheCapacityFails() {
    first.reserveBytes(60, () -> {});
    assertThatThrownBy(() -> first.reserveBytes(41, () -> {}))
        .isInstanceOf(SqlException.class)
        .hasMessageContaining("101 bytes");
  }

  @Test
  void smallRequestRevokesTheLargestAccount() {
    AtomicBoolean isRevoked = new AtomicBoolean();
    MemoryAccount largest = pool.openAccount(null, () -> isRevoked.set(true));
    largest.reserveBytes(60, () -> {});
    first.reserveBytes(35, () -> {});
    second.reserveBytes(10, () -> largest.releaseBytes(isRevoked.get() ? 60 : 0));
    assertThatThrownBy(largest::checkRevocation).isInstanceOf(SqlException.class);
    first.checkRevocation();
    assertThat(pool.getAvailableBytes()).isEqualTo(55);
  }

  @Test
  void largestRequestWaitsForAnAccountThatIsClosing() {
    first.reserveBytes(40, () -> {});
    first.announceClose();
    AtomicInteger pollCount = new AtomicInteger();
    second.reserveBytes(70, () -> first.releaseBytes(pollCount.incrementAndGet() > 200 ? 40 : 0));
    second.checkRevocation();
    assertThat(second.getReservedBytes()).isEqualTo(70);
  }

  @Test
  void largestRequestFailsInsteadOfItsNeighbors() {
    first.reserveBytes(40, () -> {});
    second.reserveBytes(30, () -> {});
    assertThatThrownBy(() -> second.reserveBytes(35, () -> {}))
        .hasMessageContaining("used the most");
    first.checkRevocation();
  }

  @Test
  void claimRevokesTheLargestAccountAndExceedsTheCapacity() {
    AtomicBoolean isRevoked = new AtomicBoolean();
    MemoryAccount largest = pool.openAccount(null, () -> isRevoked.set(true));
    largest.reserveBytes(60, () -> {});
    first.reserveBytes(35, () -> {});

    assertThat(second.tryClaimBytes(10)).isTrue();
    assertThat(second.tryClaimBytes(10)).isTrue();

    assertThat(isRevoked).isTrue();
    first.checkRevocation();
    assertThat(pool.getAvailableBytes()).isEqualTo(-15);
    assertThat(second.tryClaimBytes(11)).isFalse();
  }

  @Test
  void lightQueryDoesNotWaitBehindManyOfAnotherRole() {
    MemoryPool largePool = new MemoryPool(1_280);
    Runnable noWait =
        () -> {
          throw new CancellationException();
        };
    for (int index = 0; index < 132; index++) {
      largePool.openAccount("analyst", () -> {}).reserveBytes(10, noWait);
    }

    assertThatThrownBy(() -> largePool.openAccount("analyst", () -> {}).reserveBytes(10, noWait))
        .isInstanceOf(CancellationException.class);
    largePool.openAccount("dashboard", () -> {}).reserveBytes(10, noWait);
  }

  @Test
  void claimOfTheLargestAccountFails() {
    first.reserveBytes(60, () -> {});
    second.reserveBytes(35, () -> {});

    assertThat(first.tryClaimBytes(10)).isFalse();

    second.checkRevocation();
    assertThat(pool.getAvailableBytes()).isEqualTo(5);
  }

  @Test
  void requestWaitsForARevokedAccountInsteadOfRevokingAnother() {
    first.reserveBytes(60, () -> {});
    second.reserveBytes(35, () -> {});
    AtomicInteger pollCount = new AtomicInteger();

    pool.openAccount()
        .reserveBytes(10, () -> first.releaseBytes(pollCount.incrementAndGet() > 300 ? 60 : 0));

    assertThat(first.isRevoked()).isTrue();
    assertThat(second.isRevoked()).isFalse();
  }

  @Test
  void chargeCountsInEveryAncestor() {
    MemoryAccount execution = first.openChild();
    MemoryAccount operator = execution.openChild();
    execution.reserveBytes(10, () -> {});
    operator.reserveBytes(30, () -> {});
    assertThat(first.getReservedBytes()).isEqualTo(40);

    operator.close();

    assertThat(first.getReservedBytes()).isEqualTo(10);
    assertThat(pool.getAvailableBytes()).isEqualTo(90);
  }

  @Test
  void descendantOfAClosedAccountChangesNoBalance() {
    first.reserveBytes(20, () -> {});
    MemoryAccount execution = first.openChild();
    MemoryAccount operator = execution.openChild();
    operator.reserveBytes(30, () -> {});
    execution.close();

    operator.reserveBytes(5, () -> {});
    assertThat(operator.getReservedBytes()).isZero();
    assertThat(pool.getAvailableBytes()).isEqualTo(80);
    operator.close();
    assertThat(pool.getAvailableBytes()).isEqualTo(80);
  }

  @Test
  void limitAppliesToTheWholeTree() {
    first.openChild().reserveBytes(60, () -> {});

    assertThatThrownBy(() -> first.openChild().reserveBytes(41, () -> {}))
        .hasMessageContaining("101 bytes");
  }

  @Test
  void revocationFailsEveryDescendant() {
    MemoryAccount join = first.openChild();
    MemoryAccount sort = first.openChild();
    join.reserveBytes(30, () -> {});
    sort.reserveBytes(30, () -> {});

    second.reserveBytes(45, () -> join.releaseBytes(first.isRevoked() ? 30 : 0));

    assertThatThrownBy(sort::checkRevocation).hasMessageContaining("used the most");
  }

  @Test
  void smallQueriesOfARoleOutlastLargerAccountsWithoutOne() {
    MemoryAccount query = pool.openAccount("analyst", () -> {});
    pool.openAccount("analyst", () -> {}).reserveBytes(18, () -> {});
    first.reserveBytes(36, () -> {});
    second.reserveBytes(34, () -> {});

    query.reserveBytes(20, () -> first.releaseBytes(first.isRevoked() ? 36 : 0));

    assertThat(query.getReservedBytes()).isEqualTo(20);
  }

  @Test
  void roleWithMostOfThePoolLosesItsLargestQuery() {
    MemoryAccount small = pool.openAccount("reports", () -> {});
    MemoryAccount medium = pool.openAccount("reports", () -> {});
    MemoryAccount large = pool.openAccount("analyst", () -> {});
    small.reserveBytes(28, () -> {});
    medium.reserveBytes(32, () -> {});

    large.reserveBytes(45, () -> medium.releaseBytes(medium.isRevoked() ? 32 : 0));

    assertThatThrownBy(medium::checkRevocation).hasMessageContaining("role \"reports\"");
    small.checkRevocation();
    assertThat(large.getReservedBytes()).isEqualTo(45);
  }
}
