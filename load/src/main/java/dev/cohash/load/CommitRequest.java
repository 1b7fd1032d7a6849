package dev.cohash.load;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.load.digest.SchemaHashes;
import dev.cohash.load.digest.SessionHashes;
import dev.cohash.metadata.commit.FileCommit;
import dev.cohash.metadata.commit.StatementRecord;
import dev.cohash.metadata.commit.TransactionChanges;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction commits with the rows of its batch.
 *
 * @param requestDigest as in {@link dev.cohash.load.digest.BatchDigest}, like {@code schemaDigest},
 *     {@code session} and {@code startTime}
 * @param requiresSameSchema false if the batch's schema statements, if any, only ensure what is
 *     already so; it may then be the resend of a batch that had others
 * @param isResend whether {@code batchId} is known to have committed; the batch may then lack
 *     statements, so it is only compared, and never stored
 * @param files null if the batch records none in the load history
 * @param historyCheck fails if the history, as of at least the given catalog, may have those files
 * @param statements as in {@link dev.cohash.metadata.commit.BatchIdentity}
 */
public record CommitRequest(
    @Nullable String batchId,
    String requestDigest,
    String schemaDigest,
    SessionHashes session,
    boolean requiresSameSchema,
    Instant startTime,
    boolean isResend,
    TransactionChanges changes,
    @Nullable FileCommit files,
    Consumer<Catalog> historyCheck,
    List<StatementRecord> statements) {
  boolean matchesSchema(String committedSchemaDigest) {
    return !requiresSameSchema
        || SchemaHashes.parseDigest(committedSchemaDigest)
            .matchesResend(SchemaHashes.parseDigest(schemaDigest));
  }
}
