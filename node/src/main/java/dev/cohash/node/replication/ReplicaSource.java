package dev.cohash.node.replication;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.rpc.replication.AuditReplica;
import dev.cohash.rpc.replication.FamilyBounds;
import dev.cohash.rpc.replication.MeasureFamilies;
import dev.cohash.rpc.replication.ReadDeltas;
import dev.cohash.rpc.replication.ReadPartition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Serves staged deltas, whole replicas and their statistics. Thread-safe; reads block. */
final class ReplicaSource {
  static final int PAGE_BYTES = 1 << 20;
  private static final int MAX_EXPORT_COUNT = 256;

  private final ReplicaStorage storage;
  private final Cache<Long, ReplicaStorage.Export> exports =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumSize(MAX_EXPORT_COUNT)
          .expireAfterAccess(Duration.ofMinutes(2))
          .build();

  ReplicaSource(ReplicaStorage storage) {
    this.storage = storage;
  }

  ReadDeltas.Page readDeltas(ReadDeltas request) {
    long stagingId = request.stagingId();
    List<Integer> partitionIndexes = request.partitionIndexes();
    List<ReadDeltas.Delta> deltas = new ArrayList<>();
    int position = 0;
    int deltaIndex = request.firstDeltaIndex();
    long byteCount = 0;
    while (position < partitionIndexes.size() && byteCount < PAGE_BYTES) {
      int partitionIndex = partitionIndexes.get(position);
      int deltaCount = storage.getDeltaCount(stagingId, partitionIndex);
      if (deltaCount > 0 || deltaIndex > 0) {
        byte[] bytes =
            storage
                .readDelta(stagingId, partitionIndex, deltaIndex++)
                .orElseThrow(() -> createMissingException("staged delta", partitionIndex));
        deltas.add(new ReadDeltas.Delta(partitionIndex, bytes));
        byteCount += bytes.length;
      }
      if (deltaIndex == deltaCount) {
        position++;
        deltaIndex = 0;
      }
    }
    List<Integer> remainingIndexes = partitionIndexes.subList(position, partitionIndexes.size());
    return new ReadDeltas.Page(deltas, new ReadDeltas(stagingId, remainingIndexes, deltaIndex));
  }

  ReadPartition.Piece readPartition(ReadPartition request) {
    int partitionIndex = request.partitionIndex();
    if (request.offset() == 0) {
      if (!request.acceptsDisputed() && storage.getDisputedIndexes().contains(partitionIndex)) {
        throw createMissingException("undisputed replica", partitionIndex);
      }
      storage
          .exportPartition(partitionIndex)
          .ifPresent(export -> exports.asMap().putIfAbsent(request.exportId(), export));
    }
    ReplicaStorage.Export export =
        Optional.ofNullable(exports.getIfPresent(request.exportId()))
            .orElseThrow(() -> createMissingException("replica", partitionIndex));
    byte[] bytes = export.readBytes(request.offset(), PAGE_BYTES);
    if (request.offset() + bytes.length == export.getByteCount()) {
      exports.invalidate(request.exportId());
    }
    return new ReadPartition.Piece(export.getContentId(), export.getByteCount(), bytes);
  }

  MeasureFamilies.Measurement measureFamilies(MeasureFamilies request) {
    List<Integer> partitionIndexes = new ArrayList<>();
    List<FamilyBounds> bounds = new ArrayList<>();
    for (Map.Entry<Integer, Long> entry : request.contentIds().entrySet()) {
      int partitionIndex = entry.getKey();
      Optional<PartitionStatistics> statistics =
          storage.measureStatistics(partitionIndex, entry.getValue());
      if (statistics.isPresent()) {
        partitionIndexes.add(partitionIndex);
        statistics
            .get()
            .tables()
            .forEach(
                (tableId, table) ->
                    bounds.add(FamilyBounds.extractBounds(partitionIndex, tableId, table)));
      }
    }
    return new MeasureFamilies.Measurement(partitionIndexes, bounds);
  }

  AuditReplica.Audit auditReplica(AuditReplica request) {
    return storage
        .auditReplica(request)
        .orElseThrow(() -> createMissingException("such version", request.partitionIndex()));
  }

  /** Lets the files of abandoned exports be unmapped. */
  void evictExpiredExports() {
    exports.cleanUp();
  }

  private static SqlException createMissingException(String subject, int partitionIndex) {
    return new SqlException(
        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
        "this node has no %s of partition %d".formatted(subject, partitionIndex));
  }
}
