package dev.cohash.coordinator.transaction;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.Hashing;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.type.DataType;
import dev.cohash.coordinator.settings.SessionSettings;
import dev.cohash.coordinator.settings.Setting;
import dev.cohash.load.digest.BatchDigest;
import dev.cohash.load.digest.SessionHashes;
import dev.cohash.load.digest.StatementText;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.CommittedBatch;
import dev.cohash.metadata.commit.StatementRecord;
import dev.cohash.pgwire.Notice;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.sql.context.DependenceListener;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedStatement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The identity of a transaction's writes: their digest as the client sent them, which needs no
 * catalog, and whether their batch id has already committed.
 */
public final class BatchAttempt {
  /** The SQLSTATE classes of the errors that changed rows or tables can cause in a query. */
  private static final List<String> STATE_ERROR_CLASSES = List.of("0A", "21", "22", "42");

  private final MetadataService metadata;
  private final SessionSettings settings;
  private final TemporaryTables temporaryTables;
  private final Consumer<Notice> noticeListener;
  private final StatementRecorder recorder;
  private long requestHash;

  /** What distinguishes the names of the last statement from those of one with the same text. */
  private String searchPathText = "";

  /** Separate from {@code requestHash}, which earlier builds stored without parameter types. */
  private long typedParameterHash;

  private SchemaDigest schemaDigest = SchemaDigest.EMPTY;
  private SessionDigest sessionDigest = new SessionDigest();

  /** The temporary tables from before the transaction that its writes may read. */
  private Set<String> temporaryNames = Set.of();

  /** Those by which the literals of the next statement are read, if it was prepared. */
  private @Nullable InputSettings preparedSettings;

  /** The committed id under which a statement ran, and may have been skipped. */
  private @Nullable String resentBatchId;

  BatchAttempt(
      MetadataService metadata,
      SessionSettings settings,
      TemporaryTables temporaryTables,
      Consumer<Notice> noticeListener) {
    this.metadata = metadata;
    this.settings = settings;
    this.temporaryTables = temporaryTables;
    this.noticeListener = noticeListener;
    recorder = new StatementRecorder(metadata);
  }

  void addStatement(
      ParsedStatement statement,
      List<@Nullable Object> parameters,
      long segmentIndex,
      StatementScope scope) {
    String schemasText = formatSearchPath(scope);
    List<InputSettings> inputSettings = new ArrayList<>();
    inputSettings.add(new InputSettings(settings.getTimeZone(), settings.getDateOrder()));
    Optional.ofNullable(preparedSettings).ifPresent(inputSettings::add);
    preparedSettings = null;
    inputSettings.addAll(temporaryTables.listViewSettings(statement.sql()));
    sessionDigest.addScope(scope, schemasText, settings.getAllValues(), inputSettings);
    searchPathText = statement.usesSearchPath() ? schemasText : "";
    // The digest is stored, so it omits passwords, as the text of a RoleStatement does.
    String text =
        statement.command() instanceof Command.Utility(Statement.ChangeRoles change)
            ? change.statement().toString()
            : statement.sql() + searchPathText;
    addText(text);
    if (SchemaDigest.changesSchema(statement.command())) {
      schemaDigest =
          schemaDigest.addStatement(
              statement.command(), text, segmentIndex, scope::containsNewTable);
    }
    for (Object parameter : parameters) {
      addText(formatParameter(StatementText.removeType(parameter)));
      typedParameterHash = extendHash(typedParameterHash, formatParameter(parameter));
    }
    addText(settings.getValue(Setting.TIME_ZONE) + " " + settings.getValue(Setting.DATE_STYLE));
    temporaryNames =
        ImmutableSet.<String>builder()
            .addAll(temporaryNames)
            .addAll(temporaryTables.findCommittedNames(statement.sql()))
            .build();
  }

  private String formatSearchPath(StatementScope scope) {
    return predatesSessionDigest()
        ? SessionDigest.formatExistingSchemas(scope)
        : sessionDigest.formatSearchPath(scope, findFirstSession().orElse(SessionHashes.EMPTY));
  }

  /** Returns whether the transaction resends a batch that was committed before format 5. */
  public boolean predatesSessionDigest() {
    return findCommittedBatch()
        .filter(batch -> BatchDigest.parseDigest(batch).map(BatchDigest::session).isEmpty())
        .isPresent();
  }

  private Optional<SessionHashes> findFirstSession() {
    return findCommittedBatch().flatMap(BatchDigest::parseDigest).map(BatchDigest::session);
  }

  /** Returns the listener for the binding of the transaction's writes. */
  public DependenceListener getDependenceListener() {
    return sessionDigest;
  }

  /** Precedes a write that was prepared under {@code prepared}, by which its literals are read. */
  public void addLiteralSettings(InputSettings prepared) {
    preparedSettings = prepared;
    if (!prepared.equals(new InputSettings(settings.getTimeZone(), settings.getDateOrder()))) {
      addText(prepared.timeZone().getId() + " " + prepared.dateOrder().name());
    }
  }

  SessionHashes getSessionHashes() {
    return sessionDigest.getHashes();
  }

  private static String formatParameter(@Nullable Object parameter) {
    return parameter == null ? "" : "=" + StatementText.formatValue(parameter);
  }

  /** Called if a schema statement was skipped or discarded. It may be new all the same. */
  void requireSameSchema() {
    schemaDigest = schemaDigest.markRequired();
  }

  void recordFailedWrite(ParsedStatement statement) {
    if (hasBatchId()) {
      recorder.addExecution(new StatementRecord(hashWrite(statement), List.of(), true));
    }
  }

  /**
   * Returns whether the first attempt had schema statements, and no failure of {@code write}. False
   * beyond the record limit, where a failure leaves no record.
   */
  boolean hasSucceededInMigration(ParsedStatement write) {
    return !recorder.isFull()
        && findCommittedBatch()
            .flatMap(BatchDigest::parseDigest)
            .filter(digest -> !digest.schemaDigest().isEmpty())
            .isPresent()
        && findFirstExecution(hashWrite(write)).filter(StatementRecord::hasFailed).isEmpty();
  }

  private static long hashWrite(ParsedStatement write) {
    return StatementRecorder.hashStatement(write.sql(), List.of());
  }

  SchemaDigest getSchemaDigest() {
    return schemaDigest;
  }

  /**
   * Returns {@code text} with its search path, and the definitions of its temporary views. A resend
   * must then also have the settings that the statement has read.
   */
  public StatementText addNameContext(StatementText text) {
    sessionDigest.recordTextComparison();
    return new StatementText(
        text.sql() + searchPathText,
        text.parameters(),
        temporaryTables.listViewDefinitions(text.sql()));
  }

  void addText(String text) {
    requestHash = extendHash(requestHash, text);
  }

  String formatRequestDigest() {
    return Long.toHexString(
            extendHash(requestHash, temporaryTables.digestCommittedTables(temporaryNames)))
        + "."
        + Long.toHexString(typedParameterHash);
  }

  /** Returns the batch that has committed under the transaction's id, which is then a resend. */
  public Optional<CommittedBatch> findFirstAttempt() {
    Optional<CommittedBatch> firstAttempt = findCommittedBatch();
    if (firstAttempt.isPresent() && resentBatchId == null) {
      resentBatchId = settings.getBatchId();
    }
    return firstAttempt;
  }

  private Optional<CommittedBatch> findCommittedBatch() {
    String batchId = settings.getBatchId();
    return batchId == null || settings.isCheckOnly()
        ? Optional.empty()
        : metadata.findKnownBatch(batchId);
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

  public boolean hasBatchId() {
    return settings.getBatchId() != null;
  }

  /** Records, for a resend, the types that were inferred for a statement that is executed. */
  public void recordExecution(long statementHash, List<DataType> inferredTypes) {
    recorder.addExecution(new StatementRecord(statementHash, inferredTypes, false));
  }

  List<StatementRecord> listChangedStatements() {
    return recorder.listChangedRecords();
  }

  /** Returns the record of a statement in the first attempt, if the transaction is a resend. */
  public Optional<StatementRecord> findFirstExecution(long statementHash) {
    return findCommittedBatch()
        .map(batch -> metadata.getStatement(statementHash, batch.loadVersion()));
  }

  /**
   * Returns if a query that failed with {@code failure} is skipped, and otherwise throws. A resend
   * skips one that succeeded in the first attempt, whose tables no longer exist as they were.
   */
  public void skipOrFailQuery(
      ParsedStatement parsed, Supplier<Long> statementHash, SqlException failure) {
    SqlState sqlState = failure.getSqlState();
    if (!hasBatchId()
        || sqlState == SqlState.INSUFFICIENT_PRIVILEGE
        || STATE_ERROR_CLASSES.stream().noneMatch(sqlState.getCode()::startsWith)) {
      throw failure;
    }
    if (findFirstExecution(statementHash.get()).map(StatementRecord::hasFailed).orElse(true)) {
      recorder.addExecution(new StatementRecord(statementHash.get(), List.of(), true));
      throw failure;
    }
    resentBatchId = resentBatchId == null ? settings.getBatchId() : resentBatchId;
    // An export or a cursor without rows would pass for a true result.
    if (!parsed.returnsRows()) {
      throw new SqlException(
          sqlState,
          "%s (batch \"%s\" has already committed)".formatted(failure.getMessage(), resentBatchId),
          "The query reads the tables as that batch left them. Do not load it under another id.",
          failure);
    }
  }

  /** Returns the result of a query that {@link #skipOrFailQuery} has skipped. It has no columns. */
  public StatementResult reportSkippedQuery(SqlException failure) {
    noticeListener.accept(
        new Notice(
            Notice.Severity.WARNING,
            SqlState.WARNING,
            "the query was skipped and has no result, because batch \"%s\" has committed and its tables have changed since: %s"
                .formatted(resentBatchId, failure.getMessage())));
    return new StatementResult.Command("SELECT 0");
  }

  /** Returns an action that forgets all later statements. */
  Runnable saveState() {
    long savedHash = requestHash;
    long savedParameterHash = typedParameterHash;
    Set<String> savedNames = temporaryNames;
    SchemaDigest savedSchemaDigest = schemaDigest;
    return () -> {
      schemaDigest = savedSchemaDigest;
      requestHash = savedHash;
      typedParameterHash = savedParameterHash;
      temporaryNames = savedNames;
    };
  }

  void endTransaction() {
    requestHash = 0;
    typedParameterHash = 0;
    schemaDigest = SchemaDigest.EMPTY;
    sessionDigest = new SessionDigest();
    temporaryNames = Set.of();
    resentBatchId = null;
    preparedSettings = null;
    recorder.endTransaction();
  }

  private static long extendHash(long hash, String text) {
    return Hashing.murmur3_128().newHasher().putLong(hash).putUnencodedChars(text).hash().asLong();
  }
}
