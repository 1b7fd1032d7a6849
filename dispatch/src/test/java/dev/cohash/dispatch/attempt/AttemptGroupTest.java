package dev.cohash.dispatch.attempt;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.dispatch.protocol.Poll;
import dev.cohash.dispatch.protocol.Report;
import dev.cohash.dispatch.protocol.SchedulingPolicy;
import dev.cohash.dispatch.protocol.SchedulingPolicy.Goal;
import dev.cohash.dispatch.protocol.Task;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.membership.FailureDetector;
import dev.cohash.simulation.SimulatedTransport;
import dev.cohash.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AttemptGroupTest {
  @Test
  void repeatsALargeFragmentOnlyAfterThePeerReportsThatItLacksIt() {
    Simulation simulation = new Simulation(1);
    SimulatedTransport sender = simulation.startProcess(new Address("sender", 1));
    SimulatedTransport peer = simulation.startProcess(new Address("peer", 1));
    List<Poll> polls = new ArrayList<>();
    peer.registerMessageHandler(Poll.class, (_, poll) -> polls.add(poll));
    var _ = new FailureDetector(peer, () -> 100);
    Requester requester =
        new Requester(sender, new FailureDetector(sender, () -> 100), simulation.getRandom());
    SchedulingPolicy policy = new SchedulingPolicy(1, "analyst", Goal.ESTIMATE, 1, 1);
    Task task = new Task(1, new byte[100_000], 1, 1, false, policy);
    AttemptGroup group =
        new AttemptGroup(requester, task, ofSeconds(60).toNanos(), _ -> 1, () -> {});
    group.setRequired(PartitionSet.fromIndexes(0));
    group.startDirectAttempt(peer.getLocalAddress(), PartitionSet.fromIndexes(0));

    simulation.runFor(ofSeconds(5));
    assertThat(polls).hasSizeGreaterThan(3);
    assertThat(polls).filteredOn(poll -> poll.assignment() != null).hasSize(1);

    Poll last = polls.getLast();
    peer.sendMessage(
        sender.getLocalAddress(),
        new Report(last.attemptId(), last.sequenceNumber(), null, null, null));
    simulation.runFor(Duration.ofMillis(50));
    assertThat(polls.getLast().assignment()).isNotNull();
  }
}
