package dev.cohash.dispatch.protocol;

import dev.cohash.rpc.Message;
import dev.cohash.rpc.cluster.PartitionSet;
import org.jspecify.annotations.Nullable;

/**
 * Requests one {@link Report}, when all of {@code partitions} are finished or after {@code
 * waitMillis}. A poll without partitions cancels the attempt and is not answered.
 *
 * @param attemptId random
 * @param sequenceNumber increases with each poll of the attempt, except a retransmission
 * @param timeoutNanos the time until the deadline, which corrects a delayed {@link Assignment}
 * @param partitions a subset of the partitions of the preceding poll
 * @param isFinal whether the requester is about to give up partitions, so that the report is due as
 *     soon as its progress is current
 */
public record Poll(
    long attemptId,
    int sequenceNumber,
    int waitMillis,
    long timeoutNanos,
    PartitionSet partitions,
    @Nullable Assignment assignment,
    boolean isFinal)
    implements Message {}
