package dev.cohash.bench.verify;

import dev.cohash.launcher.ProcessEntry.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Decides whether 1% of the partitions could have responded to a query, without using anything that
 * its refusal says. If the run injected the faults, they decide. Otherwise the answers and health
 * probes that the same coordinator served around that time do.
 */
final class AvailabilityOracle {
  /** A fault that something else injects is assumed to last this long at least. */
  private static final Duration MIN_OUTAGE = Duration.ofSeconds(3);

  private final int partitionCount;
  private final NavigableMap<Long, Event.Fault> faultsByTime = new TreeMap<>();

  /** By coordinator, the spans in which 1% of the partitions responded, ordered by start. */
  private final Map<Integer, List<Event.Span>> responses = new HashMap<>();

  AvailabilityOracle(History history, int partitionCount) {
    this.partitionCount = partitionCount;
    history
        .getEvents(Event.Fault.class)
        .forEach(fault -> faultsByTime.put(fault.timeMicros(), fault));
    for (Event.Probe probe : history.getEvents(Event.Probe.class)) {
      if (isSufficient(probe.availablePartitionCount())) {
        addResponse(probe.coordinatorIndex(), probe.span());
      }
    }
    for (Event.Query query : history.getEvents(Event.Query.class)) {
      if (query.answer() != null) {
        addResponse(query.coordinatorIndex(), query.span());
      }
    }
    responses
        .values()
        .forEach(spans -> spans.sort(Comparator.comparingLong(Event.Span::startMicros)));
  }

  /** Returns why the query could have been answered, if the history proves it. */
  Optional<String> findProof(Event.Query query) {
    return faultsByTime.isEmpty() ? findProofInResponses(query) : findProofInFaults(query);
  }

  private Optional<String> findProofInFaults(Event.Query query) {
    Long firstMicros = faultsByTime.floorKey(query.span().startMicros());
    if (firstMicros == null) {
      return Optional.empty();
    }
    String coordinatorId = Role.COORDINATOR.formatId(query.coordinatorIndex());
    int availableCount = partitionCount;
    for (Event.Fault fault :
        faultsByTime.subMap(firstMicros, true, query.span().endMicros(), true).values()) {
      if (fault.impairedProcessIds().contains(coordinatorId)) {
        return Optional.empty();
      }
      availableCount = Math.min(availableCount, fault.availablePartitionCount());
    }
    return isSufficient(availableCount)
        ? Optional.of(
            "the faults spared %s and %d partitions".formatted(coordinatorId, availableCount))
        : Optional.empty();
  }

  /**
   * An outage contains no whole response, so it lies between the start of one and the end of a
   * later one. The proof is a chain of responses across the query in which every such gap is too
   * short.
   */
  private Optional<String> findProofInResponses(Event.Query query) {
    long maxGapMicros = MIN_OUTAGE.toNanos() / 1_000;
    Event.Span previous = null;
    for (Event.Span response : responses.getOrDefault(query.coordinatorIndex(), List.of())) {
      if (response.endMicros() < query.span().startMicros()) {
        previous = response;
      } else if (previous != null && response.endMicros() - previous.startMicros() < maxGapMicros) {
        if (response.startMicros() > query.span().endMicros()) {
          return Optional.of("partitions responded to its coordinator before, during and after it");
        }
        previous = response;
      }
    }
    return Optional.empty();
  }

  private void addResponse(int coordinatorIndex, Event.Span span) {
    responses.computeIfAbsent(coordinatorIndex, _ -> new ArrayList<>()).add(span);
  }

  private boolean isSufficient(int availableCount) {
    return 100L * availableCount >= partitionCount;
  }
}
