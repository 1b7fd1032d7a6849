package dev.cohash.rpc.load;

import dev.cohash.rpc.Message;
import org.jspecify.annotations.Nullable;

/**
 * Informs a writer's coordinator, for its progress display, quotas and error messages. No result
 * depends on its arrival.
 *
 * @param rowCount the rows that the fragment has produced so far in the partition
 * @param failure if not null, the writer has stopped for this fault of its node
 */
public record WriterStatus(
    long jobId, int nodeId, int partitionIndex, long rowCount, @Nullable String failure)
    implements Message {}
