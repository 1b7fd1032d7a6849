package dev.cohash.bench.peak;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import dev.cohash.demo.client.ResultTable;
import dev.cohash.launcher.SqlUrl;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What the system views say about the measured part of a run.
 *
 * @param queries the rows of {@code cohash.queries}, each with the start of its first round on all
 *     data, and if such a round has finished, the end of its last round
 * @param rounds the rows of {@code cohash.query_rounds}
 * @param machines for each machine with nodes, its core count and the growth of its times
 */
public record RunTimings(List<Row> queries, List<Row> rounds, List<Row> machines) {
  /** The parameter of this and the next statement is the last query id before the run. */
  private static final String QUERIES_SQL =
      """
      SELECT planning_ms, q.elapsed_ms,
        min(start_ms) FILTER (WHERE scope = 'all') AS full_start_ms,
        CASE WHEN bool_or(scope = 'all' AND NOT canceled)
          THEN max(start_ms + r.elapsed_ms) FILTER (WHERE NOT canceled) END AS rounds_end_ms
      FROM cohash.queries q LEFT JOIN cohash.query_rounds r USING (query_id)
      WHERE query_id > ? AND state <> 'running'
      GROUP BY query_id, planning_ms, q.elapsed_ms""";

  private static final String ROUNDS_SQL = "SELECT * FROM cohash.query_rounds WHERE query_id > ?";

  private static final String MACHINES_SQL =
      """
      SELECT DISTINCT ON (host) host, m.* FROM cohash.node_metrics m JOIN cohash.nodes USING (node_id)
      WHERE machine_core_count IS NOT NULL ORDER BY host, node_id""";

  static final List<String> MACHINE_TIME_COLUMNS =
      List.of(
          "machine_user_seconds",
          "machine_system_seconds",
          "machine_iowait_seconds",
          "machine_steal_seconds",
          "machine_idle_seconds");

  /** The values of a row that are not NULL, by column name. */
  public record Row(Map<String, String> values) {
    boolean hasValue(String column) {
      return values.containsKey(column);
    }

    String getText(String column) {
      return requireNonNull(values.get(column), column);
    }

    double getNumber(String column) {
      return requireNonNull(Doubles.tryParse(getText(column)), column);
    }
  }

  /** The state of the views before the measured time. */
  record Start(List<String> sqlUrls, List<Long> lastQueryIds, List<Row> machines) {
    static Start readStart(List<String> sqlUrls) {
      List<Long> lastQueryIds = new ArrayList<>();
      for (String sqlUrl : sqlUrls) {
        lastQueryIds.add(
            readRows(sqlUrl, "SELECT coalesce(max(query_id), 0) AS id FROM cohash.queries").stream()
                .mapToLong(row -> Long.parseLong(row.getText("id")))
                .sum());
      }
      return new Start(sqlUrls, lastQueryIds, readRows(sqlUrls.getFirst(), MACHINES_SQL));
    }

    /** Returns what has happened since. */
    RunTimings readTimings() {
      // A coordinator reuses its poll of the nodes for some seconds, so another one is asked.
      List<Row> endMachines = readRows(sqlUrls.getLast(), MACHINES_SQL);
      List<Row> queries = new ArrayList<>();
      List<Row> rounds = new ArrayList<>();
      for (int index = 0; index < sqlUrls.size(); index++) {
        queries.addAll(readRows(sqlUrls.get(index), QUERIES_SQL, lastQueryIds.get(index)));
        rounds.addAll(readRows(sqlUrls.get(index), ROUNDS_SQL, lastQueryIds.get(index)));
      }
      return new RunTimings(queries, rounds, subtractMachines(endMachines, machines));
    }
  }

  /** Omits the machines that did not respond both times. */
  private static List<Row> subtractMachines(List<Row> endRows, List<Row> startRows) {
    Map<String, Row> startRowsByHost = new HashMap<>();
    startRows.forEach(row -> startRowsByHost.put(row.getText("host"), row));
    List<Row> differences = new ArrayList<>();
    for (Row end : endRows) {
      Row start = startRowsByHost.get(end.getText("host"));
      if (start != null) {
        Map<String, String> values = new TreeMap<>();
        values.put("machine_core_count", end.getText("machine_core_count"));
        for (String column : MACHINE_TIME_COLUMNS) {
          values.put(column, String.valueOf(end.getNumber(column) - start.getNumber(column)));
        }
        differences.add(new Row(values));
      }
    }
    return differences;
  }

  /** Returns no rows if the coordinator is down. The report says how many queries it covers. */
  private static List<Row> readRows(String sqlUrl, String sql, long... parameters) {
    ResultTable table;
    try (Connection connection = SqlUrl.openConnection(sqlUrl, Duration.ofMinutes(1));
        Statement statement = connection.createStatement();
        PreparedStatement query = connection.prepareStatement(sql)) {
      statement.execute("SET cohash.deadline = '1min'");
      for (int index = 0; index < parameters.length; index++) {
        query.setLong(index + 1, parameters[index]);
      }
      table = ResultTable.readResult(query.executeQuery());
    } catch (SQLException e) {
      System.getLogger(RunTimings.class.getName())
          .log(System.Logger.Level.WARNING, "Cannot read the timings of a coordinator: " + e);
      return List.of();
    }
    List<Row> rows = new ArrayList<>();
    for (int rowIndex = 0; rowIndex < table.rows().size(); rowIndex++) {
      Map<String, String> values = new TreeMap<>();
      for (String column : table.columnNames()) {
        String value = table.getValue(rowIndex, column);
        if (value != null) {
          values.put(column, value);
        }
      }
      rows.add(new Row(values));
    }
    return List.copyOf(rows);
  }
}
