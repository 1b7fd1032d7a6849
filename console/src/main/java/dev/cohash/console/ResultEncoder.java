package dev.cohash.console;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.TextFormat;
import dev.cohash.console.render.CompactTable;
import dev.cohash.console.render.Label;
import dev.cohash.console.render.TextResult;
import dev.cohash.pgwire.ClientMemory;
import dev.cohash.pgwire.Notice;
import dev.cohash.pgwire.StatementResult;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Converts the results of one request to the API's form, within the size limit of a response. */
final class ResultEncoder {
  private static final long MAX_RESPONSE_CHARS = 8 << 20;

  /** Kept for each later statement, so that a large result does not displace the small ones. */
  private static final long MAX_RESERVED_CHARS = 256 << 10;

  /** The limit on the column descriptions and notices of a response, which are never truncated. */
  private static final long MAX_METADATA_CHARS = 8 << 20;

  /** What a value costs besides its text, so that empty values count toward the limit. */
  private static final int VALUE_OVERHEAD_CHARS = 4;

  /** The same for the field names of a column or a notice, and for those of a result. */
  private static final int METADATA_OVERHEAD_CHARS = 32;

  private static final int RESULT_OVERHEAD_CHARS = 64;

  /** The heap of a counted character, in short strings and in the copies of the JSON. */
  private static final long BYTES_PER_CHAR = 10;

  private static final int MAX_COMPACT_ROW_COUNT = 1000;

  record Column(String name, String type) {}

  /**
   * @param rowStatuses the status of each of {@code rows}; empty if the answer is exact, or has the
   *     label columns
   * @param rowCount the rows of the whole result, which exceeds those in {@code rows} if {@code
   *     truncated}
   * @param writeStatus null if the statement did not write
   */
  record Result(
      String command,
      @Nullable Label label,
      List<String> notices,
      List<Column> columns,
      List<List<@Nullable String>> rows,
      List<String> rowStatuses,
      int rowCount,
      boolean truncated,
      @Nullable CompactTable compact,
      WriteTracker.@Nullable Status writeStatus) {
    Result withWriteStatus(WriteTracker.@Nullable Status status) {
      return new Result(
          command,
          label,
          notices,
          columns,
          rows,
          rowStatuses,
          rowCount,
          truncated,
          compact,
          status);
    }
  }

  private final int rowLimit;
  private final boolean includesCompactTable;
  private final ClientMemory.Account memory;
  private long remainingChars = MAX_RESPONSE_CHARS;
  private long metadataChars;
  private long reservedCharsPerStatement;
  private int remainingStatementCount;

  ResultEncoder(int rowLimit, boolean includesCompactTable, ClientMemory.Account memory) {
    this.memory = memory;
    this.rowLimit = rowLimit;
    this.includesCompactTable = includesCompactTable;
  }

  void setStatementCount(int statementCount) {
    remainingStatementCount = statementCount;
    reservedCharsPerStatement =
        Math.min(MAX_RESERVED_CHARS, MAX_RESPONSE_CHARS / 2 / Math.max(1, statementCount));
  }

  Result encodeResult(
      StatementResult result,
      List<Notice> statementNotices,
      List<Notice> labelNotices,
      ZoneId timeZone) {
    List<String> notices = statementNotices.stream().map(Notice::message).toList();
    remainingStatementCount--;
    memory.reserveBytes(BYTES_PER_CHAR * RESULT_OVERHEAD_CHARS);
    notices.forEach(this::reserveMetadata);
    return switch (result) {
      case StatementResult.Command command -> encodeCommand(command.tag(), notices);
      case StatementResult.Prepare _ ->
          throw new SqlException(
              SqlState.FEATURE_NOT_SUPPORTED,
              "PREPARE is not supported over HTTP",
              "Use a PostgreSQL client.");
      case StatementResult.Deallocate deallocate -> encodeCommand(deallocate.tag(), notices);
      case StatementResult.TransactionControl control -> encodeCommand(control.tag(), notices);
      case StatementResult.Discard _ -> encodeCommand("DISCARD ALL", notices);
      case StatementResult.Rows rows -> {
        long byteCount = memory.reserveRows(rows.rows());
        try {
          yield encodeRows(rows, notices, findLabel(labelNotices), timeZone);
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
    return new Result(tag, null, notices, List.of(), List.of(), List.of(), 0, false, null, null);
  }

  private void reserveMetadata(String text) {
    int charCount = METADATA_OVERHEAD_CHARS + text.length();
    metadataChars += charCount;
    if (metadataChars > MAX_METADATA_CHARS) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the column names and notices of the response exceed %d characters"
              .formatted(MAX_METADATA_CHARS),
          "Send fewer statements in one request.");
    }
    memory.reserveBytes(BYTES_PER_CHAR * charCount);
  }

  private static @Nullable Label findLabel(List<Notice> labelNotices) {
    if (labelNotices.isEmpty()) {
      return null;
    }
    Notice notice = labelNotices.getFirst();
    return Label.findLabel(List.of(notice.message()), Objects.requireNonNull(notice.layout()));
  }

  private Result encodeRows(
      StatementResult.Rows result, List<String> notices, @Nullable Label label, ZoneId timeZone) {
    int rowCount = result.rows().getRowCount();
    result.columns().forEach(column -> reserveMetadata(column.name()));
    List<List<@Nullable String>> rows = formatRows(result, timeZone);
    List<String> rowStatuses =
        label == null
            ? List.of()
            : label.layout().rowStatuses().stream().limit(rows.size()).toList();
    for (String status : rowStatuses) {
      memory.reserveBytes(BYTES_PER_CHAR * (VALUE_OVERHEAD_CHARS + status.length()));
    }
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
        rowStatuses,
        rowCount,
        rows.size() < rowCount,
        includesCompactTable ? CompactTable.fromResult(head) : null,
        null);
  }

  /**
   * Returns the rows that fit. Only the first row of a result may use the characters that are
   * reserved for later statements, or pass the limit.
   */
  private List<List<@Nullable String>> formatRows(StatementResult.Rows result, ZoneId timeZone) {
    long reservedChars = remainingStatementCount * reservedCharsPerStatement;
    List<List<@Nullable String>> rows = new ArrayList<>();
    while (rows.size() < Math.min(rowLimit, result.rows().getRowCount()) && remainingChars > 0) {
      List<@Nullable String> row = formatRow(result, rows.size(), timeZone);
      long charCount = (long) VALUE_OVERHEAD_CHARS * row.size();
      for (String text : row) {
        charCount += text == null ? 0 : text.length();
      }
      if (!rows.isEmpty() && charCount > remainingChars - reservedChars) {
        break;
      }
      memory.reserveBytes(BYTES_PER_CHAR * charCount);
      remainingChars -= charCount;
      rows.add(row);
    }
    return rows;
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
      row.add(text);
    }
    return row;
  }
}
