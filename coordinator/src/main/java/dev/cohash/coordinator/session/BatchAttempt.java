package dev.cohash.coordinator.session;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.CommittedBatch;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedStatement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a transaction's writes: their digest as the client sent them, which needs no
 * catalog, and whether their batch id has already committed.
 */
final class BatchAttempt {
  private final MetadataService metadata;
  private final SessionSettings settings;
  private final TemporaryTables temporaryTables;
  private long requestHash;

  /** The temporary tables from before the transaction that its writes may read. */
  private Set<String> temporaryNames = Set.of();

  /** The committed id under which a statement ran, and may have been skipped. */
  private @Nullable String resentBatchId;

  BatchAttempt(
      MetadataService metadata, SessionSettings settings, TemporaryTables temporaryTables) {
    this.metadata = metadata;
    this.settings = settings;
    this.temporaryTables = temporaryTables;
  }

  void addStatement(ParsedStatement statement, List<@Nullable Object> parameters) {
    // The digest is stored, so it omits passwords, as the text of a RoleStatement does.
    addText(
        statement.command() instanceof Command.Utility(Statement.ChangeRoles change)
            ? change.statement().toString()
            : statement.sql());
    parameters.forEach(parameter -> addText(parameter == null ? "" : "=" + parameter));
    addText(settings.getValue(Setting.TIME_ZONE) + " " + settings.getValue(Setting.DATE_STYLE));
    temporaryNames =
        ImmutableSet.<String>builder()
            .addAll(temporaryNames)
            .addAll(temporaryTables.findCommittedNames(statement.sql()))
            .build();
  }

  void addText(String text) {
    requestHash = extendHash(text);
  }

  String formatRequestDigest() {
    return Long.toHexString(extendHash(temporaryTables.digestCommittedTables(temporaryNames)));
  }

  /** Returns the batch that has committed under the transaction's id, which is then a resend. */
  Optional<CommittedBatch> findFirstAttempt() {
    String batchId = settings.getBatchId();
    Optional<CommittedBatch> firstAttempt =
        batchId == null || settings.isCheckOnly()
            ? Optional.empty()
            : metadata.findKnownBatch(batchId);
    if (firstAttempt.isPresent() && resentBatchId == null) {
      resentBatchId = batchId;
    }
    return firstAttempt;
  }

  /** Returns whether the transaction is a resend, and fails if its batch id has changed since. */
  boolean checkResend() {
    if (resentBatchId != null && !resentBatchId.equals(settings.getBatchId())) {
      throw new SqlException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "cohash.batch_id was changed after the transaction had resent batch \"%s\""
              .formatted(resentBatchId),
          "Nothing was stored. Set the batch id once, before the first write.");
    }
    return resentBatchId != null;
  }

  /** Runs a step of a query. In a resend, a missing table or column is reported with its cause. */
  <T> T runQuery(Supplier<T> step) {
    try {
      return step.get();
    } catch (SqlException e) {
      if (resentBatchId == null
          || (e.getSqlState() != SqlState.UNDEFINED_TABLE
              && e.getSqlState() != SqlState.UNDEFINED_COLUMN)) {
        throw e;
      }
      throw new SqlException(
          e.getSqlState(),
          "%s (batch \"%s\" has already committed)".formatted(e.getMessage(), resentBatchId),
          "The query reads the tables as that batch left them. Do not load it under another id.",
          e);
    }
  }

  /** Returns an action that forgets all later statements. */
  Runnable saveState() {
    long savedHash = requestHash;
    Set<String> savedNames = temporaryNames;
    return () -> {
      requestHash = savedHash;
      temporaryNames = savedNames;
    };
  }

  void endTransaction() {
    requestHash = 0;
    temporaryNames = Set.of();
    resentBatchId = null;
  }

  private long extendHash(String text) {
    return Hashing.murmur3_128()
        .newHasher()
        .putLong(requestHash)
        .putUnencodedChars(text)
        .hash()
        .asLong();
  }
}
