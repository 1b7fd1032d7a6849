package dev.cohash.metadata.commit;

/**
 * Identifies a batch across the client's retries.
 *
 * @param batchId chosen by the client
 * @param contentDigest the loader's digest of the rows, which does not depend on their order
 */
public record BatchIdentity(String batchId, String contentDigest) {}
