package dev.cohash.cli.load;

import dev.cohash.cli.client.TerminalText;
import dev.cohash.common.error.SqlException;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Implements {@code --check}: values on the client, then keys on the server. */
final class BatchChecker {
  private final Coordinators coordinators;
  private final BatchSender sender;
  private final int maxErrorCount;
  private final Progress progress;
  private final Set<@Nullable String> printedHints = new HashSet<>();
  private long errorCount;

  BatchChecker(
      Coordinators coordinators, BatchSender sender, int maxErrorCount, Progress progress) {
    this.coordinators = coordinators;
    this.sender = sender;
    this.maxErrorCount = maxErrorCount;
    this.progress = progress;
  }

  /** Returns whether no error was found. */
  boolean checkBatches(List<BatchFiles> batches) throws IOException, SQLException {
    long goodRowCount = 0;
    for (BatchFiles batch : batches) {
      for (BatchFiles.TableFile file : batch.files()) {
        try {
          goodRowCount += sender.checkFile(file, this::reportError);
        } catch (SqlException e) {
          reportError(e);
        }
      }
    }
    String keyResult = "Keys are checked once the values are valid.";
    if (batches.size() > 1) {
      keyResult = "Keys are checked only for a single batch.";
    } else if (errorCount == 0) {
      BatchFiles batch = batches.getFirst();
      keyResult =
          coordinators.runWithRetries(batch.name(), connection -> checkKeys(connection, batch));
    }
    progress.printResult(
        String.format(
            Locale.ROOT,
            "Errors: %,d%s. Rows with valid values: %,d. %s Nothing was loaded.",
            errorCount,
            errorCount > maxErrorCount ? " (%d listed)".formatted(maxErrorCount) : "",
            goodRowCount,
            keyResult));
    return errorCount == 0;
  }

  private String checkKeys(Connection connection, BatchFiles batch)
      throws IOException, SQLException {
    try (Statement statement = connection.createStatement()) {

      var _ =
          sender.uploadBatch(
              connection, new ResumePlanner.Plan("check-" + UUID.randomUUID(), batch, null, 0));
      statement.execute("SET LOCAL cohash.check_only = on; COMMIT");
      return "Keys are valid.";
    } catch (SQLException e) {
      if (!String.valueOf(e.getSQLState()).startsWith("23")) {
        throw e;
      }
      errorCount++;
      progress.printResult(String.valueOf(e.getMessage()));
      return "The key check stops at the first violation.";
    }
  }

  private void reportError(SqlException error) {
    if (++errorCount <= maxErrorCount) {
      progress.printResult(
          printedHints.add(error.getHint()) ? TerminalText.formatError(error) : error.getMessage());
    }
  }
}
