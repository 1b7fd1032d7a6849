package dev.cohash.coordinator.transaction;

import dev.cohash.common.access.Requirement;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.coordinator.role.RoleManager;
import dev.cohash.load.LoadBatch;
import dev.cohash.load.digest.StatementText;
import dev.cohash.pgwire.StatementResult;
import dev.cohash.sql.statement.Statement;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedStatement;
import dev.cohash.sql.syntax.QualifiedName;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Adds one write statement to the request digest, and skips it if it fails in a resend. The first
 * attempt has changed the rows and tables that the statement expects, so only the commit, which
 * compares the digests and stores nothing, can tell whether the resend is valid.
 *
 * @param scopeSupplier returns the tables as the transaction sees them
 */
public record ResendGuard(
    Transaction transaction,
    ParsedStatement parsed,
    List<@Nullable Object> parameters,
    Supplier<StatementScope> scopeSupplier) {
  private static final String DATA_EXCEPTION_CLASS = "22";

  /** Errors that concern the session, and not the stored rows or tables. */
  private static final Set<SqlState> SESSION_ERRORS =
      Set.of(
          SqlState.QUERY_CANCELED,
          SqlState.ADMIN_SHUTDOWN,
          SqlState.CANNOT_CONNECT_NOW,
          SqlState.INSUFFICIENT_PRIVILEGE,
          SqlState.READ_ONLY_SQL_TRANSACTION,
          SqlState.IN_FAILED_SQL_TRANSACTION);

  /** Returns whether a statement's effect is part of its transaction, unlike that of BACKUP. */
  public static boolean isTransactionalWrite(ParsedStatement parsed) {
    return parsed.category() == ParsedStatement.Category.WRITE
        && !(parsed.command() instanceof Command.Utility(Statement statement)
            && !(statement instanceof Statement.ChangeRoles));
  }

  public static boolean skipsFailure(Transaction transaction, SqlException failure) {
    return !SESSION_ERRORS.contains(failure.getSqlState())
        && transaction.getAttempt().findFirstAttempt().isPresent();
  }

  /** The first attempt also had an error in the statement's own values, and rolled it back. */
  private boolean repeatsFirstFailure(SqlException failure) {
    return transaction.getSavepointCount() > 0
        && !transaction.hasWriteReadTables()
        && !transaction.getAttempt().hasSucceededInMigration(parsed)
        && (failure.getSqlState() == SqlState.NOT_NULL_VIOLATION
            || failure.getSqlState() == SqlState.CHECK_VIOLATION
            || failure.getSqlState().getCode().startsWith(DATA_EXCEPTION_CLASS));
  }

  /** Returns the text by which the row digest covers a statement that reads tables. */
  public static StatementText formatStatement(
      ParsedStatement parsed, List<@Nullable Object> parameters) {
    return new StatementText(parsed.sql(), parameters);
  }

  public StatementResult executeWrite(long loadVersion, Supplier<StatementResult> execution) {
    transaction.recordStatement(parsed, parameters, scopeSupplier.get());
    long digestedCount = transaction.getDigestedStatementCount();
    StatementResult result;
    try {
      result = transaction.runWrite(loadVersion, execution);
    } catch (SqlException e) {
      skipOrFail(e, digestedCount);
      result = createSkippedResult();
    }
    return result instanceof StatementResult.CopyIn copy
        ? new StatementResult.CopyIn(
            copy.columnCount(), copy.isBinary(), input -> copyRows(input, copy, digestedCount))
        : result;
  }

  /** Two CRCs have 64 bits, and unlike a hash function they do not slow the reading thread. */
  private long copyRows(InputStream input, StatementResult.CopyIn copy, long digestedCount)
      throws IOException {
    CheckedInputStream innerInput = new CheckedInputStream(input, new CRC32());
    CheckedInputStream outerInput = new CheckedInputStream(innerInput, new CRC32C());
    long rowCount = 0;
    try {
      rowCount = copy.reader().readRows(outerInput);
    } catch (SqlException e) {
      skipOrFail(e, digestedCount);
    }
    outerInput.transferTo(OutputStream.nullOutputStream());
    transaction
        .getAttempt()
        .addText(innerInput.getChecksum().getValue() + " " + outerInput.getChecksum().getValue());
    return rowCount;
  }

  private void skipOrFail(SqlException failure, long digestedCount) {
    if (!skipsFailure(transaction, failure) || repeatsFirstFailure(failure)) {
      // The hash of a statement is stored, so it must not cover a password.
      if (!parsed.mayContainPassword()) {
        transaction.getAttempt().recordFailedWrite(parsed);
      }
      throw failure;
    }
    if (SchemaDigest.changesSchema(parsed.command())) {
      transaction.getAttempt().requireSameSchema();
    }
    transaction.recordWrite();
    transaction.requireAccess(scopeSupplier.get().role(), List.of(new Requirement.AnyWrite()));
    LoadBatch batch = transaction.getBatch();
    QualifiedName tableName = findWrittenTable();
    if (tableName != null && transaction.getDigestedStatementCount() == digestedCount) {
      batch.digestStatement(
          scopeSupplier.get().findTable(tableName).orElse(null),
          transaction.getAttempt().addNameContext(formatStatement(parsed, parameters)),
          null);
    }
  }

  private @Nullable QualifiedName findWrittenTable() {
    return switch (parsed.command()) {
      case Command.Insert insert -> insert.table();
      case Command.Update update -> update.table();
      case Command.Merge merge -> merge.table();
      case Command.Delete delete -> delete.table();
      case Command.CopyFrom copy -> copy.table();
      case Command.Truncate truncate -> truncate.tables().getFirst();
      case Command.CreateTableAs create when !create.temporary() -> create.definition().name();
      default -> null;
    };
  }

  private StatementResult createSkippedResult() {
    if (parsed.command() instanceof Command.CopyFrom copy) {
      boolean isBinary =
          copy.options().getOrDefault("format", List.of()).stream()
              .anyMatch("binary"::equalsIgnoreCase);
      return new StatementResult.CopyIn(copy.columnNames().size(), isBinary, _ -> 0);
    }
    return new StatementResult.Command(
        switch (parsed.command()) {
          case Command.Insert _ -> "INSERT 0 0";
          case Command.Update _ -> "UPDATE 0";
          case Command.Merge _ -> "MERGE 0";
          case Command.Delete _ -> "DELETE 0";
          case Command.Truncate _ -> "TRUNCATE TABLE";
          case Command.AlterTable _ -> "ALTER TABLE";
          case Command.Administration statement -> statement.getTag();
          case Command.CreateView _ -> "CREATE VIEW";
          case Command.CreateIndex _ -> "CREATE INDEX";
          case Command.Drop drop -> drop.views() ? "DROP VIEW" : "DROP TABLE";
          case Command.Utility(Statement.ChangeRoles change) ->
              RoleManager.getCommandName(change.statement());
          default -> "CREATE TABLE";
        });
  }
}
