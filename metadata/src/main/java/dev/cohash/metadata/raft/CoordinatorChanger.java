package dev.cohash.metadata.raft;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.CoordinatorSet;
import dev.cohash.rpc.Futures;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;

/** Adds or drops one member of the Raft group. Methods block. Thread-safe. */
public record CoordinatorChanger(RatisConsensus consensus, int localId) {
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  /**
   * Returns once coordinator {@code id} is a member, or is none. Fails with 55000 if the resulting
   * group could not work, and with 08007 if the outcome is unknown.
   */
  public void setMembership(int id, boolean isMember) {
    if (id == localId && !isMember) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "coordinator %d cannot drop itself".formatted(id),
          "Connect to another coordinator.");
    }
    for (Stopwatch stopwatch = Stopwatch.createStarted();
        stopwatch.elapsed().compareTo(CHANGE_TIMEOUT) < 0;
        Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL)) {
      CoordinatorSet members = consensus.getMembers();
      if (!members.previousIds().isEmpty()) {
        continue;
      }
      if (members.ids().contains(id) == isMember) {
        return;
      }
      Set<Integer> nextIds =
          isMember
              ? Sets.union(members.ids(), Set.of(id))
              : Sets.difference(members.ids(), Set.of(id));
      checkNextMembers(new CoordinatorSet(nextIds, Set.of()), isMember);
      Futures.awaitResult(
          consensus
              .requestMembers(members.ids(), nextIds)
              .thenAccept(_ -> {})
              .exceptionally(_ -> null));
    }
    throw new SqlException(
        SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
        "the change of coordinator %d did not complete within %d s"
            .formatted(id, CHANGE_TIMEOUT.toSeconds()),
        "It may still take effect. Check the coordinators' logs, and repeat the statement.");
  }

  /** An addition needs every member, since one that lacks the new address could not follow it. */
  private void checkNextMembers(CoordinatorSet next, boolean requiresAll) {
    long clusterId = consensus.getLocalState().getClusterId();
    Set<Integer> readyIds =
        Maps.filterValues(
                Futures.awaitResult(consensus.readPositions(POLL_TIMEOUT)),
                position ->
                    position.listedCount() > Collections.max(next.ids())
                        && HistoryGuard.isSameCluster(clusterId, position.clusterId()))
            .keySet();
    if (requiresAll ? !readyIds.containsAll(next.ids()) : !next.hasQuorum(readyIds)) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "the coordinators would be %s, but %s are down, belong to another cluster, or lack one of these addresses"
              .formatted(next.ids(), Sets.difference(next.ids(), readyIds)),
          "Start each with the complete --coordinators list, or drop those that will not return.");
    }
  }
}
