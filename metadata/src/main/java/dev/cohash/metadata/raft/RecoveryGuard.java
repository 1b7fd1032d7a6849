package dev.cohash.metadata.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.cohash.metadata.state.CoordinatorSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a coordinator whose disk was wiped, or restored from a backup, from contradicting the votes
 * and acknowledgements that it forgot. A restored disk cannot be recognized, so every start asks
 * the other coordinators for their terms and logs, and their maximum becomes a floor. The
 * coordinator follows no leader of an earlier term, votes only in later terms, and supports no
 * candidate, itself included, whose log is below the floor. See journal/metadata.md. Thread-safe.
 */
final class RecoveryGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryGuard.class);

  static final String CAUGHT_UP_MARKER = "caught-up";

  /** Overrides the caught-up marker after the repair of a truncated term file. */
  static final String LOST_VOTE_MARKER = "lost-vote";

  private final Path caughtUpMarker;
  private final Path lostVoteMarker;
  private final int coordinatorIndex;
  private boolean isWiped;
  private boolean isParticipating;
  private long floorTerm;
  private LogPosition floorEntry = LogPosition.NONE;

  /** The marker is in the log's directory, so that it does not outlive the log. */
  RecoveryGuard(Path logDirectory, int coordinatorIndex) {
    this.coordinatorIndex = coordinatorIndex;
    caughtUpMarker = logDirectory.resolve(CAUGHT_UP_MARKER);
    lostVoteMarker = logDirectory.resolve(LOST_VOTE_MARKER);
    isWiped = !Files.exists(caughtUpMarker) || Files.exists(lostVoteMarker);
  }

  /** Sets the floor from the other coordinators' statuses; returns false if they are too few. */
  synchronized boolean acceptStatuses(Map<Integer, LogStatus> statuses, CoordinatorSet members) {
    if (isWiped
        && !members.listVotingSets().stream().allMatch(ids -> coversMajorities(statuses, ids))) {
      return false;
    }
    for (LogStatus status : statuses.values()) {
      floorTerm = Math.max(floorTerm, status.currentTerm());
      // An uncommitted floor would block elections if its only holder died, which an intact disk
      // need not risk.
      LogPosition entry = isWiped ? status.lastEntry() : status.lastCommittedEntry();
      floorEntry = LogPosition.selectLater(floorEntry, entry);
    }
    isParticipating = true;
    LOGGER.info(
        "Participating from term {} and {}; empty disk: {}", floorTerm, floorEntry, isWiped);
    return true;
  }

  private boolean coversMajorities(Map<Integer, LogStatus> statuses, Set<Integer> memberIds) {
    Set<Integer> intactIds = Maps.filterValues(statuses, status -> !status.wiped()).keySet();
    // Only this many others are certain to include a member of every earlier majority.
    return Sets.intersection(memberIds, intactIds).size() >= Math.ceilDiv(memberIds.size(), 2)
        || memberIds.stream().allMatch(id -> id == coordinatorIndex || statuses.containsKey(id));
  }

  /** Records the local log's position, and returns its status. */
  synchronized LogStatus updateStatus(
      long currentTerm, LogPosition lastEntry, LogPosition lastCommittedEntry, long readIndex)
      throws IOException {
    boolean isCaughtUp = isParticipating && !lastEntry.isBefore(floorEntry);
    if (isWiped && isCaughtUp && currentTerm >= floorTerm) {
      if (!Files.exists(caughtUpMarker)) {
        Files.write(caughtUpMarker, new byte[0], CREATE, SYNC);
      }
      Files.deleteIfExists(lostVoteMarker);
      isWiped = false;
    }
    return new LogStatus(
        Math.max(currentTerm, floorTerm),
        lastEntry,
        lastCommittedEntry,
        isCaughtUp ? readIndex : Math.max(readIndex, floorEntry.index()),
        isParticipating,
        isWiped);
  }

  synchronized void checkLeader(long leaderTerm) throws IOException {
    if (!isParticipating || leaderTerm < floorTerm) {
      throw new IOException("this coordinator does not follow term " + leaderTerm + " yet");
    }
  }

  /** A pre-vote changes no state, so its term is not checked. */
  synchronized void checkCandidate(long term, boolean isPreVote, LogPosition lastEntry)
      throws IOException {
    if (!isParticipating || (!isPreVote && term <= floorTerm) || lastEntry.isBefore(floorEntry)) {
      throw new IOException(
          "no vote in term %d for a log at %s; the floor is term %d and %s"
              .formatted(term, lastEntry, floorTerm, floorEntry));
    }
  }
}
