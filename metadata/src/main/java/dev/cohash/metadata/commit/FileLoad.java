package dev.cohash.metadata.commit;

/** An entry of a table's load history. */
public record FileLoad(long loadVersion, FileJob job, FileSet fileSet) {}
