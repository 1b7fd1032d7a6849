package dev.cohash.bench.verify;

import static dev.cohash.bench.check.Promise.P4;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import dev.cohash.bench.verify.Event.Attempt;
import dev.cohash.bench.verify.Event.Outcome;
import dev.cohash.demo.client.LabeledAnswer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * The order in which the cluster says that the batches committed, checked against what their
 * clients were told and against real time. Other clients may load too, so versions may have gaps.
 */
final class CommitOrder {
  private static final Set<String> LOAD_FAILURE_STATES =
      Set.of(
          Model.UNIQUE_VIOLATION,
          Model.FOREIGN_KEY_VIOLATION,
          Model.SERIALIZATION_FAILURE,
          "53000",
          "53100",
          "57P03",
          "58030");

  /** {@code startMicros} is that of the first attempt that may have committed. */
  record Commit(long batchIndex, long startMicros) {}

  private record Observation(long timeMicros, long loadVersion) {}

  private final Findings findings;
  private final NavigableMap<Long, Commit> commitsByVersion = new TreeMap<>();
  private final List<Observation> observations = new ArrayList<>();

  /** For each time, the highest version that any client had been told of. */
  private final NavigableMap<Long, Long> knownVersionByTime = new TreeMap<>(Map.of(-1L, 0L));

  CommitOrder(History history, Findings findings) {
    this.findings = findings;
    ListMultimap<Long, Attempt> attempts =
        Multimaps.index(history.getEvents(Attempt.class), Attempt::batchIndex);
    for (Event.Resolution resolution : history.getEvents(Event.Resolution.class)) {
      addBatch(resolution, attempts.get(resolution.batchIndex()));
    }
    for (Event.Query query : history.getEvents(Event.Query.class)) {
      if (query.answer() != null) {
        observations.add(new Observation(query.span().endMicros(), query.answer().loadVersion()));
      }
    }
    observations.sort(Comparator.comparingLong(Observation::timeMicros));
    for (Observation observation : observations) {
      knownVersionByTime.put(
          observation.timeMicros(),
          Math.max(observation.loadVersion(), knownVersionByTime.lastEntry().getValue()));
    }
    commitsByVersion.forEach(this::checkCommitTime);
  }

  NavigableMap<Long, Commit> getCommits() {
    return commitsByVersion;
  }

  /** Checks that a query read the latest version, unless it was pinned or says "no quorum". */
  void checkQueryVersion(Event.Query query, LabeledAnswer answer) {
    long knownVersion = getKnownVersion(query.span().startMicros());
    if (query.request().pinnedVersion() == null
        && answer.hasQuorum()
        && answer.loadVersion() < knownVersion) {
      findings.addViolation(
          P4,
          "%s, %s: %s is older than version %d, which a client knew before the query began",
          query.request().getQueryName(),
          query.span(),
          answer.notice(),
          knownVersion);
    }
  }

  /** Returns the versions that may have been the latest at some time in {@code span}. */
  Range<Long> findPossibleVersions(Event.Span span) {
    long firstVersion = getKnownVersion(span.startMicros());
    long lastVersion = firstVersion;
    for (Map.Entry<Long, Commit> entry : commitsByVersion.tailMap(firstVersion, false).entrySet()) {
      if (entry.getValue().startMicros() > span.endMicros()) {
        break;
      }
      lastVersion = entry.getKey();
    }
    return Range.closed(firstVersion, lastVersion);
  }

  private long getKnownVersion(long timeMicros) {
    return Objects.requireNonNull(knownVersionByTime.lowerEntry(timeMicros)).getValue();
  }

  private void addBatch(Event.Resolution resolution, List<Attempt> attempts) {
    long batchIndex = resolution.batchIndex();
    Long version = resolution.loadVersion();
    attempts.forEach(attempt -> checkAttempt(attempt, resolution));
    if (attempts.stream().filter(attempt -> attempt.outcome() == Outcome.ACKNOWLEDGED).count()
        > 1) {
      findings.addViolation(P4, "batch %d was acknowledged as new more than once", batchIndex);
    }
    findings.incrementCount(version == null ? "batches not committed" : "batches committed");
    if (version == null) {
      return;
    }
    List<Attempt> candidates =
        attempts.stream()
            .filter(
                attempt ->
                    attempt.outcome() == Outcome.ACKNOWLEDGED
                        || attempt.outcome() == Outcome.UNKNOWN)
            .toList();
    if (candidates.isEmpty()) {
      findings.addViolation(
          P4, "batch %d failed, but committed at version %d", batchIndex, version);
    }
    Attempt first = candidates.isEmpty() ? attempts.getFirst() : candidates.getFirst();
    Commit other =
        commitsByVersion.put(version, new Commit(batchIndex, first.span().startMicros()));
    if (other != null) {
      findings.addViolation(
          P4, "batches %d and %d both have version %d", other.batchIndex(), batchIndex, version);
    }
  }

  private void checkAttempt(Attempt attempt, Event.Resolution resolution) {
    Event.Failure failure = attempt.failure();
    findings.incrementCount(
        "load attempts " + attempt.outcome() + (failure == null ? "" : " " + failure.sqlState()));
    if (failure != null
        && !failure.indicatesLostConnection()
        && !RefusalChecker.indicatesUnavailableVersion(failure)
        && !LOAD_FAILURE_STATES.contains(failure.sqlState())) {
      findings.addViolation(P4, "undocumented failure: %s", attempt);
    }
    if (attempt.outcome() != Outcome.ACKNOWLEDGED && attempt.outcome() != Outcome.REPEATED) {
      return;
    }
    Long version = resolution.loadVersion();
    if (version == null) {
      findings.addViolation(P4, "an acknowledged batch is lost: %s", attempt);
    } else if (attempt.loadVersion() != null && !attempt.loadVersion().equals(version)) {
      findings.addViolation(P4, "the batch's version changed to %d: %s", version, attempt);
    } else {
      observations.add(new Observation(attempt.span().endMicros(), version));
    }
  }

  private void checkCommitTime(long version, Commit commit) {
    long knownVersion = getKnownVersion(commit.startMicros());
    if (version <= knownVersion) {
      findings.addViolation(
          P4,
          "batch %d has version %d, but a client knew version %d before it was sent",
          commit.batchIndex(),
          version,
          knownVersion);
    }
  }
}
