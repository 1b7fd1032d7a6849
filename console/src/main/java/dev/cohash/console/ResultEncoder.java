package dev.cohash.console;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TextFormat;
import dev.cohash.console.render.CompactTable;
import dev.cohash.console.render.Label;
import dev.cohash.console.render.TextResult;
import dev.cohash.pgwire.ClientMemory;
import dev.cohash.pgwire.StatementResult;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Converts the results of one request to the API's form, within the size limit of a response. */
final class ResultEncoder {
  private static final long MAX_RESPONSE_CHARS = 8 << 20;

  /** What a value costs besides its text, so that empty values count toward the limit. */
  private static final int VALUE_OVERHEAD_CHARS = 4;

  /** The heap of a counted character, in short strings and in the copies of the JSON. */
  private static final long BYTES_PER_CHAR = 10;

  private static final int MAX_COMPACT_ROW_COUNT = 1000;

  record Column(String name, String type) {}

  /**
   * @param rowCount the rows of the whole result, which exceeds those in {@code rows} if {@code
   *     truncated}
   */
  record Result(
      String command,
      @Nullable Label label,
      List<String> notices,
      List<Column> columns,
      List<List<@Nullable String>> rows,
      int rowCount,
      boolean truncated,
      @Nullable CompactTable compact) {}

  private final int rowLimit;
  private final boolean includesCompactTable;
  private final ClientMemory.Account memory;
  private long remainingChars = MAX_RESPONSE_CHARS;

  ResultEncoder(int rowLimit, boolean includesCompactTable, ClientMemory.Account memory) {
    this.memory = memory;
    this.rowLimit = rowLimit;
    this.includesCompactTable = includesCompactTable;
  }

  Result encodeResult(StatementResult result, List<String> notices, ZoneId timeZone) {
    return switch (result) {
      case StatementResult.Command command -> encodeCommand(command.tag(), notices);
      case StatementResult.Deallocate deallocate -> encodeCommand(deallocate.tag(), notices);
      case StatementResult.TransactionControl control -> encodeCommand(control.tag(), notices);
      case StatementResult.Discard _ -> encodeCommand("DISCARD ALL", notices);
      case StatementResult.Rows rows -> {
        long byteCount = memory.reserveRows(rows.rows());
        try {
          yield encodeRows(rows, notices, timeZone);
        } finally {
          memory.releaseBytes(byteCount);
        }
      }
      case StatementResult.DeclareCursor _,
          StatementResult.FetchRows _,
          StatementResult.CloseCursor _ ->
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "cursors are not available over HTTP",
              "Use a PostgreSQL client.");
      case StatementResult.CopyIn _, StatementResult.CopyOut _ ->
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "COPY is not available over HTTP",
              "Use cohash load, or a PostgreSQL client.");
    };
  }

  private static Result encodeCommand(String tag, List<String> notices) {
    return new Result(tag, null, notices, List.of(), List.of(), 0, false, null);
  }

  private Result encodeRows(StatementResult.Rows result, List<String> notices, ZoneId timeZone) {
    int rowCount = result.rows().rowCount();
    List<List<@Nullable String>> rows = new ArrayList<>();
    while (rows.size() < Math.min(rowLimit, rowCount) && remainingChars > 0) {
      long earlierChars = remainingChars;
      rows.add(formatRow(result, rows.size(), timeZone));
      memory.reserveBytes(BYTES_PER_CHAR * (earlierChars - remainingChars));
    }
    Label label = Label.findLabel(notices);
    TextResult head =
        new TextResult(
            result.columns().stream()
                .map(
                    column -> new TextResult.Column(column.name(), column.type().kind().isNumber()))
                .toList(),
            rows.subList(0, Math.min(rows.size(), MAX_COMPACT_ROW_COUNT)),
            label);
    return new Result(
        result.commandName(),
        label,
        notices,
        result.columns().stream()
            .map(column -> new Column(column.name(), column.type().toString()))
            .toList(),
        rows,
        rowCount,
        rows.size() < rowCount,
        includesCompactTable ? CompactTable.fromResult(head) : null);
  }

  private List<@Nullable String> formatRow(
      StatementResult.Rows result, int rowIndex, ZoneId timeZone) {
    List<@Nullable String> row = new ArrayList<>();
    for (int columnIndex = 0; columnIndex < result.columns().size(); columnIndex++) {
      Object value = result.rows().getValue(rowIndex, columnIndex);
      String text =
          value == null
              ? null
              : TextFormat.formatValue(result.columns().get(columnIndex).type(), value, timeZone);
      remainingChars -= VALUE_OVERHEAD_CHARS + (text == null ? 0 : text.length());
      row.add(text);
    }
    return row;
  }
}
