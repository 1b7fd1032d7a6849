package dev.cohash.cli.shell;

import dev.cohash.console.render.TextResult;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Reads a result in pages of bounded size, and fetches fewer rows at a time the wider they are. */
final class PageReader {
  /** The fetch size of a statement, before the width of its rows is known. */
  static final int FIRST_FETCH_SIZE = 16;

  private static final int MAX_FETCH_SIZE = 4096;
  private static final int MAX_PAGE_ROW_COUNT = 10_000;
  private static final long MAX_PAGE_BYTES = 4 << 20;

  /** The heap that a value takes beyond its characters. */
  private static final int VALUE_OVERHEAD_BYTES = 48;

  private static final Set<Integer> NUMERIC_TYPES =
      Set.of(Types.SMALLINT, Types.INTEGER, Types.BIGINT, Types.NUMERIC, Types.REAL, Types.DOUBLE);

  private final ResultSet result;
  private final List<TextResult.Column> columns = new ArrayList<>();
  private long rowCount;

  /**
   * The size of the widest recent row. It decays, so that one wide row does not slow all later
   * fetches.
   */
  private long maxRowBytes;

  PageReader(ResultSet result) throws SQLException {
    this.result = result;
    ResultSetMetaData metadata = result.getMetaData();
    for (int position = 1; position <= metadata.getColumnCount(); position++) {
      columns.add(
          new TextResult.Column(
              metadata.getColumnLabel(position),
              NUMERIC_TYPES.contains(metadata.getColumnType(position))));
    }
  }

  List<TextResult.Column> getColumns() {
    return columns;
  }

  long getRowCount() {
    return rowCount;
  }

  /** Returns the next rows; none at the end of the result. */
  List<List<@Nullable String>> readPage() throws SQLException {
    List<List<@Nullable String>> rows = new ArrayList<>();
    maxRowBytes /= 2;
    for (long pageBytes = 0;
        rows.size() < MAX_PAGE_ROW_COUNT && pageBytes < MAX_PAGE_BYTES && result.next(); ) {
      List<@Nullable String> row = new ArrayList<>(columns.size());
      long rowBytes = VALUE_OVERHEAD_BYTES;
      for (int position = 1; position <= columns.size(); position++) {
        String value = result.getString(position);
        row.add(value);
        rowBytes += value == null ? 0 : VALUE_OVERHEAD_BYTES + value.length();
      }
      rows.add(row);
      rowCount++;
      pageBytes += rowBytes;
      maxRowBytes = Math.max(maxRowBytes, rowBytes);
      result.setFetchSize(
          Math.clamp(
              Math.min(MAX_PAGE_BYTES / maxRowBytes, rowCount * FIRST_FETCH_SIZE),
              1,
              MAX_FETCH_SIZE));
    }
    return rows;
  }
}
