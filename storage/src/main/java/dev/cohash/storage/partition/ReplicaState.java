package dev.cohash.storage.partition;

/** The latest content of a replica, and the load version of the batch that produced it. */
public record ReplicaState(long contentId, long loadVersion) {}
