package dev.cohash.metadata.raft;

import com.google.common.collect.Comparators;
import dev.cohash.metadata.state.CoordinatorSet;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Starts an election before the election timeout, for a read that would otherwise time out. Only a
 * new leader can decide an entry that was in flight when the previous one stopped. An election is
 * always safe, and an unnecessary one only delays writes. Confined to the event loop.
 */
final class ElectionRequester {
  /** Longer than the interval at which a read asks each coordinator. */
  static final Duration MIN_SILENCE = Duration.ofMillis(150);

  static final Duration CHECK_INTERVAL = Duration.ofMillis(25);

  /** Makes the receiver a candidate, if it has not heard from {@code leaderIndex} either. */
  record StartElection(int leaderIndex) implements Request<Acknowledgement> {}

  /** The last reply of one coordinator to a read. */
  record Reply(LogPosition lastEntry, long receiptNanos) {}

  private final Transport transport;
  private final List<Address> addresses;
  private final Supplier<CoordinatorSet> members;
  private final Supplier<OptionalInt> leaderFinder;
  private boolean isRequestPending;

  ElectionRequester(
      Transport transport,
      List<Address> addresses,
      Supplier<CoordinatorSet> members,
      Supplier<OptionalInt> leaderFinder) {
    this.transport = transport;
    this.addresses = addresses;
    this.members = members;
    this.leaderFinder = leaderFinder;
  }

  /** Returns how long the leader may be silent to a read. The rest is for the election. */
  static Duration computeSilenceTimeout(Duration readTimeout) {
    return Comparators.max(MIN_SILENCE, readTimeout.dividedBy(3));
  }

  /**
   * Asks the member with the latest log to become a candidate, if a quorum has replied within
   * {@code silenceTimeout} and the leader has not.
   *
   * @param replies by coordinator index, of a read that has waited for {@code silenceTimeout}
   */
  void requestIfLeaderIsSilent(Map<Integer, Reply> replies, Duration silenceTimeout) {
    long nowNanos = transport.getEventLoop().getTimeNanos();
    TreeMap<Integer, Reply> recentReplies = new TreeMap<>(replies);
    recentReplies
        .values()
        .removeIf(reply -> nowNanos - reply.receiptNanos() > silenceTimeout.toNanos());
    recentReplies.keySet().retainAll(members.get().listAllIds());
    OptionalInt leaderIndex = leaderFinder.get();
    if (isRequestPending
        || leaderIndex.isEmpty()
        || recentReplies.containsKey(leaderIndex.getAsInt())
        || !members.get().hasQuorum(recentReplies.keySet())) {
      return;
    }
    // Concurrent reads choose the same candidate, so that the votes are not split.
    int candidateIndex =
        recentReplies.entrySet().stream()
            .reduce(
                (first, second) ->
                    first.getValue().lastEntry().isBefore(second.getValue().lastEntry())
                        ? second
                        : first)
            .orElseThrow()
            .getKey();
    isRequestPending = true;
    var _ =
        transport
            .sendRequest(
                addresses.get(candidateIndex),
                new StartElection(leaderIndex.getAsInt()),
                MIN_SILENCE)
            .whenComplete((_, _) -> isRequestPending = false);
  }
}
