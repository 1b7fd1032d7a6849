package dev.cohash.system.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.DynamicContainer;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/** Runs the files of {@link SqlLogicRecord#DIRECTORY}, whose expected results are PostgreSQL's. */
final class SqlLogicTest {
  private static TestCluster cluster;
  private static Connection connection;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 3, 16);
    connection = cluster.openConnection();
    SyntheticSchema.createRetailSchema(SqlLogicRecord.RETAIL_SEED).loadTables(connection, true);
  }

  @AfterAll
  static void stopCluster() throws IOException, SQLException {
    connection.close();
    cluster.close();
  }

  @TestFactory
  List<DynamicContainer> createTests() throws IOException {
    List<DynamicContainer> containers = new ArrayList<>();
    for (Path file : SqlLogicRecord.listFiles(SqlLogicRecord.DIRECTORY)) {
      containers.add(
          DynamicContainer.dynamicContainer(
              file.getFileName().toString(),
              SqlLogicRecord.readFile(file).stream()
                  .map(
                      record -> DynamicTest.dynamicTest(record.sql(), () -> checkRecord(record)))));
    }
    return containers;
  }

  private static void checkRecord(SqlLogicRecord record) throws SQLException {
    if (record.isQuery()) {
      checkQuery(record);
    } else {
      record.checkStatement(connection);
    }
  }

  /** In exact mode a result has only the query's own columns; by default, further ones follow. */
  private static void checkQuery(SqlLogicRecord record) throws SQLException {
    ResultTable expected = record.getExpectedResult();
    for (String mode : List.of("exact", "best_effort")) {
      Sql.execute(connection, "SET cohash.answer_mode = " + mode);
      ResultTable actual;
      try {
        actual = ResultTable.executeQuery(connection, record.sql());
      } catch (SQLException error) {
        throw new AssertionError(record.sql() + "\n" + error.getMessage(), error);
      }
      if (mode.equals("best_effort")) {
        actual = actual.selectColumns(expected.typeNames().size());
      }
      assertThat(actual.findDifference(expected, record.isOrdered())).as(record.sql()).isEmpty();
      assertThat(actual.typeNames()).as(record.sql()).isEqualTo(expected.typeNames());
    }
  }
}
