package dev.cohash.metadata.commit;

/**
 * A command that loads files, in one batch or many.
 *
 * @param id random. The batches of one job do not conflict, since it has planned them together.
 * @param roleId the role that runs it
 * @param label only the loads with an equal label are repetitions of each other
 * @param ignoresColumns whether its files and paths may have values that it does not store
 */
public record FileJob(long id, long roleId, String label, boolean ignoresColumns) {}
