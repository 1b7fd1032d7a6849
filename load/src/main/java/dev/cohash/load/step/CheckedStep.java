package dev.cohash.load.step;

import dev.cohash.common.vector.Batch;
import dev.cohash.load.staging.StagedDeltas;
import dev.cohash.metadata.commit.TableWrite;
import java.util.List;
import java.util.Map;

/**
 * A step as it would commit at the version that was checked. The components are as in {@link
 * dev.cohash.metadata.commit.BatchCommit}.
 *
 * @param stagingId an open one; {@code deltas} have others too if a job ran again
 * @param deltas their statistics are net of the rows that they remove
 */
public record CheckedStep(
    long stagingId,
    List<StagedDeltas> deltas,
    long stagedRevision,
    List<TableWrite> tableWrites,
    Map<Integer, Batch> splitRows) {}
