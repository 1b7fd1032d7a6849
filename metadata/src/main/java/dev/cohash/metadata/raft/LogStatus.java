package dev.cohash.metadata.raft;

/**
 * What one coordinator's log contains.
 *
 * @param readIndex no command that this coordinator helped to commit has a higher index
 * @param participating false until the coordinator has learned what it may have forgotten
 * @param wiped whether it started with an empty disk and has not caught up
 */
record LogStatus(
    long currentTerm,
    LogPosition lastEntry,
    LogPosition lastCommittedEntry,
    long readIndex,
    boolean participating,
    boolean wiped) {}
