package dev.cohash.node.load;

import com.google.common.collect.Iterables;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.load.DeltaRange;
import dev.cohash.rpc.replication.ReadDeltas;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.staging.StagingWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;

/** Reads staged deltas from this node if it has them, and otherwise from their sources. */
final class DeltaCopier {
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(5);

  private final ReplicaStore store;
  private final Transport transport;

  /** Later ranges ask these last, so that a source which is cut off costs one timeout. */
  private final Set<Address> failedSources = new HashSet<>();

  DeltaCopier(ReplicaStore store, Transport transport) {
    this.store = store;
    this.transport = transport;
  }

  /** Appends {@code range} to {@code writer}, or fails with 55000 if no source provides it. */
  void copyDeltas(DeltaRange range, StagingWriter writer) {
    Queue<Address> sources =
        new ArrayDeque<>(
            range.sources().stream()
                .sorted(Comparator.comparing(failedSources::contains))
                .toList());
    int endIndex = range.firstDeltaIndex() + range.deltaCount();
    for (int deltaIndex = range.firstDeltaIndex(); deltaIndex < endIndex; ) {
      List<byte[]> deltas =
          store.readDelta(range.stagingId(), range.partitionIndex(), deltaIndex).stream().toList();
      if (deltas.isEmpty()) {
        deltas = fetchPage(range, deltaIndex, sources);
      }
      for (byte[] delta : Iterables.limit(deltas, endIndex - deltaIndex)) {
        writer.appendDelta(range.partitionIndex(), delta);
        deltaIndex++;
      }
    }
  }

  /**
   * Stages those of {@code ranges}, which each have all deltas of a partition, that this node
   * lacks.
   */
  void fetchMissingDeltas(List<DeltaRange> ranges) {
    ranges.stream()
        .filter(range -> store.getDeltaCount(range.stagingId(), range.partitionIndex()) == 0)
        .collect(Collectors.groupingBy(DeltaRange::stagingId))
        .forEach(
            (stagingId, missing) -> {
              try (StagingWriter writer = store.beginStaging(stagingId)) {
                missing.forEach(range -> copyDeltas(range, writer));
                writer.finishStaging();
              }
            });
  }

  /** Returns at least one delta, and removes the {@code sources} that fail. */
  private List<byte[]> fetchPage(DeltaRange range, int deltaIndex, Queue<Address> sources) {
    ReadDeltas request =
        new ReadDeltas(range.stagingId(), List.of(range.partitionIndex()), deltaIndex);
    String failure = "no node has them";
    for (; !sources.isEmpty(); sources.remove()) {
      try {
        ReadDeltas.Page page =
            Futures.awaitResult(transport.sendRequest(sources.element(), request, PAGE_TIMEOUT));
        if (!page.deltas().isEmpty()) {
          return page.deltas().stream().map(ReadDeltas.Delta::bytes).toList();
        }
      } catch (SqlException e) {
        failedSources.add(sources.element());
        failure = e.getMessage();
      }
    }
    throw new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "the deltas of staging id %d for partition %d cannot be copied: %s"
            .formatted(range.stagingId(), range.partitionIndex(), failure));
  }
}
