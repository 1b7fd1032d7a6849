package dev.cohash.cli.load;

import static java.util.stream.Collectors.joining;

import dev.cohash.cli.client.ServerNotices;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.DateOrder;
import dev.cohash.coordinator.history.FileRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.postgresql.PGConnection;

/** Reads the files of a batch, and sends them as one transaction. Thread-safe. */
final class BatchSender {
  /** An open transaction that holds the rows of a batch. */
  record Upload(String name, Map<String, Long> rowCountsByTable) {}

  private interface FileReader<T> {
    T readFile(FileRows rows) throws IOException, SQLException;
  }

  private final TargetCatalog catalog;
  private final FileOptions options;
  private final boolean upsert;
  private final Progress progress;
  private final AtomicInteger possibleCommitCount = new AtomicInteger();

  BatchSender(TargetCatalog catalog, FileOptions options, boolean upsert, Progress progress) {
    this.catalog = catalog;
    this.options = options;
    this.upsert = upsert;
    this.progress = progress;
  }

  /** Reports the files of {@code batch} that {@code plan} omits. */
  void reportSkippedFiles(BatchFiles batch, ResumePlanner.Plan plan) {
    Set<BatchFiles.TableFile> remainingFiles = Set.copyOf(plan.remainingFiles().files());
    BatchFiles skipped = batch.selectFiles(file -> !remainingFiles.contains(file));
    progress.skipBatch(skipped);
    if (remainingFiles.isEmpty()) {
      progress.printResult(
          "%s: skipped; already committed at load version %d"
              .formatted(batch.name(), plan.skippedVersion()));
    } else {
      skipped
          .files()
          .forEach(file -> progress.printResult(file.path() + ": skipped; already committed"));
    }
  }

  /** Passes the error of each bad row to {@code errorListener}, and returns the good row count. */
  long checkFile(BatchFiles.TableFile file, Consumer<SqlException> errorListener)
      throws IOException, SQLException {
    return readFile(
        file,
        rows ->
            rows.readRows(
                (_, _) -> {}, error -> errorListener.accept(BadRows.addFile(file, error))));
  }

  /** Begins a transaction and copies the files. The first bad row is an error. */
  Upload uploadBatch(Connection connection, ResumePlanner.Plan plan)
      throws IOException, SQLException {
    String fileList = plan.files() == null ? "" : plan.files().formatRequest();
    if (fileList.length() > FileRequest.MAX_TEXT_CHARS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the record of the batch's %d files has %d characters; the limit is %d"
              .formatted(
                  plan.remainingFiles().files().size(),
                  fileList.length(),
                  FileRequest.MAX_TEXT_CHARS),
          "Divide the files among several directories.");
    }
    PGConnection driver = connection.unwrap(PGConnection.class);
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "BEGIN; SET LOCAL client_min_messages = notice; SET LOCAL cohash.check_only = off; SET LOCAL cohash.batch_id = '%s'; SET LOCAL TimeZone = '%s'; SET LOCAL DateStyle = 'ISO, %s'"
              .formatted(
                  driver.escapeLiteral(plan.batchId()),
                  driver.escapeLiteral(options.getTimeZoneName()),
                  options.getDateOrder() == DateOrder.UNSPECIFIED
                      ? "YMD"
                      : options.getDateOrder()));
    }
    Map<String, Long> rowCounts = new LinkedHashMap<>();
    for (BatchFiles.TableFile file : plan.remainingFiles().files()) {
      long rowCount = readFile(file, rows -> CopyWriter.copyRows(driver, rows, upsert));
      rowCounts.merge(catalog.getTable(file).name().toString(), rowCount, Long::sum);
    }
    if (!fileList.isEmpty()) {
      try (Statement statement = connection.createStatement()) {
        statement.setEscapeProcessing(false);
        statement.execute(
            "SET LOCAL cohash.batch_files = '%s'".formatted(driver.escapeLiteral(fileList)));
      }
    }
    return new Upload(plan.remainingFiles().name(), rowCounts);
  }

  /** Returns the number of rows that the commit added. */
  long commitBatch(Connection connection, Upload upload) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      sendCommit(statement);
      List<String> notices = ServerNotices.listMessages(statement.getWarnings());
      if (notices.stream().anyMatch(notice -> notice.contains("already committed"))) {
        notices.forEach(progress::printResult);
        return 0;
      }
    }
    Map<String, Long> rowCounts = upload.rowCountsByTable();
    progress.printResult(
        rowCounts.entrySet().stream()
            .map(entry -> String.format(Locale.ROOT, "%s %,d", entry.getKey(), entry.getValue()))
            .collect(joining(", ", upload.name() + ": committed (rows: ", ")")));
    return rowCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns whether the cluster has rejected every commit that was sent, if any was. */
  boolean hasCommittedNothing() {
    return possibleCommitCount.get() == 0;
  }

  private void sendCommit(Statement statement) throws SQLException {
    possibleCommitCount.incrementAndGet();
    try {
      statement.execute("COMMIT");
    } catch (SQLException e) {
      if (String.valueOf(e.getSQLState()).startsWith("23")) {
        possibleCommitCount.decrementAndGet();
      }
      throw e;
    }
  }

  /**
   * Returns the values that the path of {@code file} supplies for columns that its header lacks.
   */
  PathValues readPathValues(BatchFiles.TableFile file) {
    try {
      return PathColumns.listPartitionNames(file.path()).isEmpty()
          ? new PathValues(List.of(), List.of(), List.of())
          : openFile(file, _ -> {}, FileRows::listPathValues);
    } catch (IOException e) {
      throw BadRows.addFile(file, BadRows.explainFailure(e, options));
    } catch (SQLException e) {
      throw new AssertionError("reading a header uses no connection", e);
    }
  }

  List<Integer> hashLeadingRows(BatchFiles.TableFile file) {
    try {
      return openFile(file, _ -> {}, FileRows::hashLeadingRows);
    } catch (SQLException e) {
      throw new AssertionError("hashing rows uses no connection", e);
    }
  }

  private long readFile(BatchFiles.TableFile file, FileReader<Long> reader) throws SQLException {
    return openFile(
        file,
        bytes -> progress.setPosition(file, bytes),
        rows -> {
          List<String> absentNames = rows.listAbsentColumns().stream().map(Column::name).toList();
          if (!absentNames.isEmpty()) {
            progress.printWarning(
                "%s: the columns %s are absent, and NULL or their default"
                    .formatted(file.path(), absentNames));
          }
          long rowCount = reader.readFile(rows);
          rows.listWarnings().forEach(text -> progress.printWarning(file.path() + ": " + text));
          progress.setPosition(file, file.byteCount());
          return rowCount;
        });
  }

  /** Opens {@code file}, and names it in every failure that its content causes. */
  private <T> T openFile(
      BatchFiles.TableFile file, LongConsumer positionListener, FileReader<T> reader)
      throws SQLException {
    Table table = catalog.getTable(file);
    try (RowSource source = RowSource.openFile(file.path(), table, options, positionListener)) {
      return reader.readFile(new FileRows(source, file.path(), table, options));
    } catch (SqlException e) {
      throw BadRows.addFile(file, e);
    } catch (UncheckedIOException e) {
      throw BadRows.addFile(file, BadRows.explainFailure(e.getCause(), options));
    } catch (IOException e) {
      throw BadRows.addFile(file, BadRows.explainFailure(e, options));
    }
  }
}
