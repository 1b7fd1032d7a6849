package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.raft.ElectionRequester.Reply;
import dev.cohash.metadata.state.CoordinatorSet;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Coordinator 0 is the leader, and coordinator 1 reads. */
class ElectionRequesterTest {
  private static final Duration SILENCE_TIMEOUT = Duration.ofMillis(200);

  private final Simulation simulation = new Simulation(1);

  @Test
  void memberWithTheLatestLogBecomesTheCandidate() {
    assertThat(listCandidates(Map.of(1, createReply(7, 0), 2, createReply(8, 0))))
        .containsExactly(2);
  }

  @Test
  void equalLogsSelectTheLowestIndex() {
    assertThat(listCandidates(Map.of(1, createReply(7, 0), 2, createReply(7, 0))))
        .containsExactly(1);
  }

  @Test
  void earlierReplyDoesNotProtectASilentLeader() {
    assertThat(
            listCandidates(
                Map.of(0, createReply(9, 300), 1, createReply(8, 0), 2, createReply(7, 0))))
        .containsExactly(1);
  }

  @Test
  void responsiveLeaderCausesNoElection() {
    assertThat(
            listCandidates(
                Map.of(0, createReply(9, 100), 1, createReply(8, 0), 2, createReply(7, 0))))
        .isEmpty();
  }

  @Test
  void isolatedReaderCausesNoElection() {
    assertThat(listCandidates(Map.of(1, createReply(8, 0), 2, createReply(7, 300)))).isEmpty();
  }

  private Reply createReply(long lastIndex, int ageMillis) {
    return new Reply(
        new LogPosition(1, lastIndex),
        simulation.getTimeNanos() - Duration.ofMillis(ageMillis).toNanos());
  }

  private List<Integer> listCandidates(Map<Integer, Reply> replies) {
    List<Address> addresses = IntStream.range(1, 4).mapToObj(Address::createLoopback).toList();
    List<Transport> transports =
        addresses.stream().<Transport>map(simulation::startProcess).toList();
    List<Integer> candidateIndexes = new ArrayList<>();
    for (Transport transport : transports) {
      transport.registerRequestHandler(
          ElectionRequester.StartElection.class,
          _ -> {
            candidateIndexes.add(transports.indexOf(transport));
            return CompletableFuture.completedFuture(new Acknowledgement());
          });
    }
    new ElectionRequester(
            transports.get(1),
            addresses,
            () -> new CoordinatorSet(Set.of(0, 1, 2), Set.of()),
            () -> OptionalInt.of(0))
        .requestIfLeaderIsSilent(replies, SILENCE_TIMEOUT);
    simulation.runFor(Duration.ofSeconds(1));
    return candidateIndexes;
  }
}
