package dev.cohash.metadata.commit;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a batch across the client's retries.
 *
 * @param batchId chosen by the client
 * @param contentDigest the loader's digest of the rows, which does not depend on their order
 * @param exclusion only in log entries before format 6
 * @param statements those that differ from the latest stored records; null in format 1 or 2
 */
public record BatchIdentity(
    String batchId,
    String contentDigest,
    @Nullable BatchExclusion exclusion,
    List<StatementRecord> statements) {
  public BatchIdentity {
    statements = Objects.requireNonNullElse(statements, List.of());
  }

  public BatchIdentity(String batchId, String contentDigest) {
    this(batchId, contentDigest, null, List.of());
  }
}
