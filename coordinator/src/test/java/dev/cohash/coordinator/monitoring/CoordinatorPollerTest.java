package dev.cohash.coordinator.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.cluster.Location;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorPollerTest {
  private static final Location LOCATION = new Location("a", "");

  /** A poll can time out on a busy machine. */
  private static final int MAX_POLL_COUNT = 60;

  @ParameterizedTest
  @CsvSource({"4, 4, true", "4, 20, false", "20, 24, true"})
  void coordinatorOutsideAnExistingQuorumIsNotReachable(
      int ownUnconfirmedSeconds, int otherUnconfirmedSeconds, boolean expected) {
    try (Transport own = createTransport();
        Transport other = createTransport()) {
      Map<Integer, Address> members = Map.of(1, other.getLocalAddress());
      CoordinatorPoller poller = startPoller(own, members, ownUnconfirmedSeconds);
      startPoller(other, members, otherUnconfirmedSeconds);

      CoordinatorPoller.CoordinatorStatus firstResponse =
          Stream.generate(() -> poller.pollCoordinators().join().getFirst())
              .limit(MAX_POLL_COUNT)
              .filter(status -> status.location().equals(LOCATION))
              .findFirst()
              .orElseThrow();

      assertThat(firstResponse.reachable()).isEqualTo(expected);
    }
  }

  private static CoordinatorPoller startPoller(
      Transport transport, Map<Integer, Address> members, int unconfirmedSeconds) {
    return new CoordinatorPoller(
        transport,
        () -> members,
        LOCATION,
        () -> true,
        () -> Duration.ofSeconds(unconfirmedSeconds));
  }

  private static Transport createTransport() {
    return new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
  }
}
