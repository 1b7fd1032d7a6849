package dev.cohash.rpc.replication;

import dev.cohash.rpc.Bulk;
import dev.cohash.rpc.Request;
import java.util.List;
import java.util.Map;

/**
 * Has a node scan replicas for their largest families. It skips those that it does not hold.
 *
 * @param contentIds by partition index
 */
public record MeasureFamilies(Map<Integer, Long> contentIds)
    implements Request<MeasureFamilies.Measurement>, Bulk {
  public record Measurement(List<Integer> partitionIndexes, List<FamilyBounds> bounds) {}
}
