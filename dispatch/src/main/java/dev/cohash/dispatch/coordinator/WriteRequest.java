package dev.cohash.dispatch.coordinator;

import dev.cohash.common.query.QueryBudget;
import dev.cohash.rpc.cluster.PartitionSet;
import dev.cohash.rpc.load.WriteJob;

/**
 * A write that must run once in each of {@code partitions}.
 *
 * @param fragment empty unless the task of {@code job} consumes rows
 * @param runsOnAllReplicas whether the task is idempotent, and every replica that responds should
 *     run it
 * @param scannedRowCount see {@link dev.cohash.dispatch.wave.ScanSize}
 */
public record WriteRequest(
    WriteJob job,
    byte[] fragment,
    PartitionSet partitions,
    boolean readsReplicatedTables,
    boolean runsOnAllReplicas,
    long scannedRowCount,
    String roleName,
    QueryBudget budget) {}
