package dev.cohash.load.digest;

import com.google.common.base.Splitter;
import dev.cohash.metadata.commit.CommittedBatch;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What is stored with a batch id. A batch is a resend if its session matches, and either its
 * request digest or both its row and schema digests.
 *
 * @param rowDigest see {@link ContentDigest}
 * @param requestDigest covers the statements as the client sent them, whatever the catalog; empty
 *     if there are none. A period precedes the hash of their typed parameters
 * @param startTime the transaction's {@code now()}, which the writes of a resend use too
 * @param schemaDigest covers the schema and role statements; empty if there are none
 * @param session null if the batch was committed before format 5
 */
public record BatchDigest(
    String rowDigest,
    String requestDigest,
    Instant startTime,
    String schemaDigest,
    @Nullable SessionHashes session) {
  /** Empty if {@code batch} was committed in format 1 or 2, which stored only the row digest. */
  public static Optional<BatchDigest> parseDigest(CommittedBatch batch) {
    List<String> fields = Splitter.on('-').splitToList(batch.contentDigest());
    return fields.size() == 1
        ? Optional.empty()
        : Optional.of(
            new BatchDigest(
                fields.get(0),
                fields.get(1),
                Instant.EPOCH.plus(Long.parseLong(fields.get(2), 16), ChronoUnit.MICROS),
                fields.size() > 3 ? fields.get(3) : "",
                fields.size() > 4 ? SessionHashes.parseDigest(fields.get(4)) : null));
  }

  /** Ignores the parameter types in {@code otherDigest} if {@code requestDigest} predates them. */
  public boolean matchesRequest(String otherDigest) {
    return !requestDigest.isEmpty()
        && (otherDigest.equals(requestDigest) || otherDigest.startsWith(requestDigest + "."));
  }

  public boolean matchesSession(SessionHashes resend) {
    return session == null || session.matchesResend(resend);
  }

  public String formatDigest() {
    return "%s-%s-%x"
            .formatted(
                rowDigest, requestDigest, ChronoUnit.MICROS.between(Instant.EPOCH, startTime))
        + "-"
        + schemaDigest
        + (session == null ? "" : "-" + session.formatDigest());
  }
}
