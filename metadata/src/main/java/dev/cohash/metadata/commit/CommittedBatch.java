package dev.cohash.metadata.commit;

/**
 * The record of a batch that committed under a client's batch id.
 *
 * @param contentDigest the loader's digest of the rows, which does not depend on their order
 */
public record CommittedBatch(long loadVersion, String contentDigest) {}
