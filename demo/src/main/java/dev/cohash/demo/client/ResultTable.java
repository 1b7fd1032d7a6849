package dev.cohash.demo.client;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A whole query result, as text, so that results of different databases compare. */
public record ResultTable(List<String> columnNames, List<List<@Nullable String>> rows) {
  public static ResultTable runQuery(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      return readResult(statement.executeQuery(sql));
    }
  }

  public static ResultTable readResult(ResultSet result) throws SQLException {
    try (result) {
      List<String> columnNames = new ArrayList<>();
      int columnCount = result.getMetaData().getColumnCount();
      boolean[] isBoolean = new boolean[columnCount];
      for (int index = 0; index < columnCount; index++) {
        columnNames.add(result.getMetaData().getColumnLabel(index + 1));
        isBoolean[index] =
            result.getMetaData().getColumnClassName(index + 1).equals(Boolean.class.getName());
      }
      List<List<@Nullable String>> rows = new ArrayList<>();
      while (result.next()) {
        @Nullable String[] row = new String[columnCount];
        for (int index = 0; index < columnCount; index++) {
          String text = result.getString(index + 1);
          row[index] = text != null && isBoolean[index] ? text.substring(0, 1) : text;
        }
        rows.add(Arrays.asList(row));
      }
      return new ResultTable(columnNames, rows);
    }
  }

  public @Nullable String getValue(int rowIndex, String columnName) {
    return rows.get(rowIndex).get(columnNames.indexOf(columnName));
  }
}
