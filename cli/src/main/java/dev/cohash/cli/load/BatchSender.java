package dev.cohash.cli.load;

import static java.util.stream.Collectors.joining;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import dev.cohash.cli.client.ServerNotices;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.DateOrder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import org.postgresql.PGConnection;

/** Reads the files of a batch, and sends them as one transaction. Thread-safe. */
final class BatchSender {
  private static final int FINGERPRINT_CHARS = 24;

  /** An open transaction that holds the rows of a batch. */
  record Upload(String batchId, Map<String, Long> rowCountsByTable) {}

  private interface FileReader {
    long readFile(FileRows rows) throws IOException, SQLException;
  }

  private final TargetCatalog catalog;
  private final FileOptions options;
  private final boolean upsert;
  private final Progress progress;

  BatchSender(TargetCatalog catalog, FileOptions options, boolean upsert, Progress progress) {
    this.catalog = catalog;
    this.options = options;
    this.upsert = upsert;
    this.progress = progress;
  }

  /**
   * Returns the id of {@code batch}. A fingerprint covers the bytes of the files, so that a changed
   * file is another batch, and the tables' OIDs, so that a recreated table is loaded again.
   */
  String computeBatchId(BatchFiles batch) throws IOException {
    if (!batch.identifiedByContent()) {
      return batch.name();
    }
    Hasher hasher = Hashing.sha256().newHasher();
    for (BatchFiles.TableFile file : batch.files()) {
      hasher.putInt(catalog.getTable(file).id()).putLong(file.byteCount());
      MoreFiles.asByteSource(file.path()).copyTo(Funnels.asOutputStream(hasher));
    }
    return batch.name() + "@" + hasher.hash().toString().substring(0, FINGERPRINT_CHARS);
  }

  /** Only a fingerprint proves the content; the server compares the rows of any other id. */
  boolean skipIfCommitted(BatchFiles batch, String batchId) {
    Long loadVersion = catalog.committedVersions().get(batchId);
    if (loadVersion == null || !batch.identifiedByContent()) {
      return false;
    }
    progress.skipBatch(batch);
    progress.printResult(
        "%s: skipped; already committed at load version %d".formatted(batchId, loadVersion));
    return true;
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
  Upload uploadBatch(Connection connection, BatchFiles batch, String batchId)
      throws IOException, SQLException {
    PGConnection driver = connection.unwrap(PGConnection.class);
    try (Statement statement = connection.createStatement()) {
      statement.execute(
          "BEGIN; SET LOCAL cohash.check_only = off; SET LOCAL cohash.batch_id = '%s'; SET LOCAL TimeZone = '%s'; SET LOCAL DateStyle = 'ISO, %s'"
              .formatted(
                  driver.escapeLiteral(batchId),
                  driver.escapeLiteral(options.timeZoneName),
                  options.getDateOrder() == DateOrder.UNSPECIFIED
                      ? "YMD"
                      : options.getDateOrder()));
    }
    Map<String, Long> rowCounts = new LinkedHashMap<>();
    for (BatchFiles.TableFile file : batch.files()) {
      long rowCount = readFile(file, rows -> CopyWriter.copyRows(driver, rows, upsert));
      rowCounts.merge(catalog.getTable(file).name(), rowCount, Long::sum);
    }
    return new Upload(batchId, rowCounts);
  }

  /** Returns the number of rows that the commit added. */
  long commitBatch(Connection connection, Upload upload) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute("COMMIT");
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
            .collect(joining(", ", upload.batchId() + ": committed (rows: ", ")")));
    return rowCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Opens {@code file}, and names it in every failure that its content causes. */
  private long readFile(BatchFiles.TableFile file, FileReader reader) throws SQLException {
    Table table = catalog.getTable(file);
    try (RowSource source =
        RowSource.openFile(
            file.path(), table, options, bytes -> progress.setPosition(file, bytes))) {
      FileRows rows = new FileRows(source, table, options);
      List<String> absentNames = rows.listAbsentColumns().stream().map(Column::name).toList();
      if (!absentNames.isEmpty()) {
        progress.printWarning(
            "%s: the columns %s are absent, and NULL or their default"
                .formatted(file.path(), absentNames));
      }
      long rowCount = reader.readFile(rows);
      progress.setPosition(file, file.byteCount());
      return rowCount;
    } catch (SqlException e) {
      throw BadRows.addFile(file, e);
    } catch (UncheckedIOException e) {
      throw BadRows.addFile(file, BadRows.explainFailure(e.getCause(), options));
    } catch (IOException e) {
      throw BadRows.addFile(file, BadRows.explainFailure(e, options));
    }
  }
}
