package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import dev.cohash.common.catalog.Column;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/**
 * Sends rows as CSV. Blank lines, which the server skips, keep each row on the line that it has in
 * its file, so that the server's key errors name the right line.
 */
final class CopyWriter {
  private static final int FLUSH_CHARS = 1 << 16;

  /** Not the empty string, so that a row of NULLs is not a blank line. */
  private static final String NULL_STRING = "\\N";

  /** COPY drops an unquoted U+FEFF at the start of its input as a byte order mark. */
  private static final CharMatcher SPECIAL_CHARACTER =
      CharMatcher.anyOf(",\"\\\r\n\uFEFF").precomputed();

  /** Carries a failure of the connection through a row listener. */
  private static final class SendException extends RuntimeException {
    private final SQLException failure;

    SendException(SQLException failure) {
      super(failure);
      this.failure = failure;
    }
  }

  private final CopyIn copy;
  private final StringBuilder buffer = new StringBuilder();
  private long sentLineCount;

  private CopyWriter(CopyIn copy) {
    this.copy = copy;
  }

  /** Returns the row count. After a failure the caller closes the connection. */
  static long copyRows(PGConnection driver, FileRows rows, boolean upsert)
      throws IOException, SQLException {
    List<String> columnNames = new ArrayList<>();
    for (Column column : rows.listColumns()) {
      columnNames.add(driver.escapeIdentifier(column.name()));
    }
    String sql =
        "COPY %s.%s (%s) FROM STDIN (FORMAT csv, NULL '%s', ON_CONFLICT '%s')"
            .formatted(
                driver.escapeIdentifier(rows.getTableName().schemaName()),
                driver.escapeIdentifier(rows.getTableName().localName()),
                String.join(", ", columnNames),
                NULL_STRING,
                upsert ? "update" : "error");
    CopyWriter writer = new CopyWriter(driver.getCopyAPI().copyIn(sql));
    try {
      rows.readRows(
          writer::writeRow,
          error -> {
            throw error;
          });
      writer.flushBuffer();
    } catch (SendException e) {
      throw e.failure;
    }
    return writer.copy.endCopy();
  }

  private void writeRow(long lineNumber, @Nullable String[] values) {
    // With a single column, a blank line would be a row.
    while (++sentLineCount < lineNumber && values.length > 1) {
      endLine();
    }
    for (int index = 0; index < values.length; index++) {
      if (index > 0) {
        buffer.append(',');
      }
      String value = values[index];
      if (value == null) {
        buffer.append(NULL_STRING);
      } else if (value.isBlank() || SPECIAL_CHARACTER.matchesAnyOf(value)) {
        buffer.append('"').append(value.replace("\"", "\"\"")).append('"');
        sentLineCount += (value + " ").lines().count() - 1;
      } else {
        buffer.append(value);
      }
    }
    endLine();
  }

  private void endLine() {
    if (buffer.append('\n').length() >= FLUSH_CHARS) {
      flushBuffer();
    }
  }

  private void flushBuffer() {
    byte[] bytes = buffer.toString().getBytes(UTF_8);
    buffer.setLength(0);
    try {
      copy.writeToCopy(bytes, 0, bytes.length);
    } catch (SQLException e) {
      throw new SendException(e);
    }
  }
}
