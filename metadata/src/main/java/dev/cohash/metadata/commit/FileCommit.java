package dev.cohash.metadata.commit;

import java.util.List;
import java.util.Map;

/**
 * The files that a batch adds to the load history.
 *
 * @param fileSets by the lineage id of their table
 * @param knownVersion the job has planned the batch from the history up to this load version
 * @param ignoresUnreadableLoads whether the files are loaded even if their directory is in a part
 *     of the history that the job's role cannot read
 */
public record FileCommit(
    FileJob job,
    Map<Integer, List<FileSet>> fileSets,
    long knownVersion,
    boolean ignoresUnreadableLoads) {}
