package dev.cohash.rpc.replication;

import dev.cohash.rpc.Request;
import java.util.Map;
import java.util.Set;

/**
 * Has a node scan one version of a replica. Fails with 55000 if the node lacks that version.
 *
 * @param measuresDeviation whether to scan it a second time, to find out which replica is damaged
 */
public record AuditReplica(int partitionIndex, long contentId, boolean measuresDeviation)
    implements Request<AuditReplica.Audit> {
  /**
   * The outcome of the scan.
   *
   * @param tableHashes a hash of the live rows, by table id
   * @param erasedColumns by table id; two hashes are comparable only if these are equal
   * @param deviation the relative distance of the rows from their recorded statistics, if measured
   */
  public record Audit(
      Map<Integer, Long> tableHashes, Map<Integer, Set<Integer>> erasedColumns, double deviation) {}
}
