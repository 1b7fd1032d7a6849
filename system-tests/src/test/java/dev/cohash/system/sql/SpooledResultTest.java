package dev.cohash.system.sql;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.query.ShuffleCosts;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;
import org.postgresql.copy.CopyOut;

/** Reads a result of 40 MB, which has many pages, in every way that a client can. */
final class SpooledResultTest {
  private static final int ROW_COUNT = 10_000;
  private static final String QUERY = "SELECT id, repeat(id::text, 1000) FROM items ORDER BY id, 2";

  private static TestCluster cluster;
  @AutoClose private Connection connection;

  @BeforeAll
  static void loadTable(@TempDir Path directory) throws IOException, SQLException {
    cluster = TestCluster.start(directory, 3, 6);
    try (Connection loader = cluster.openConnection()) {
      Sql.execute(loader, "CREATE TABLE items (id integer PRIMARY KEY)");
      Sql.execute(loader, "INSERT INTO items SELECT generate_series(1, %d)".formatted(ROW_COUNT));
    }
    System.setProperty(ShuffleCosts.MIN_ROW_COUNT_PROPERTY, "0");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    System.clearProperty(ShuffleCosts.MIN_ROW_COUNT_PROPERTY);
    cluster.close();
  }

  @BeforeEach
  void openConnection() throws SQLException {
    connection = cluster.openConnection();
    Sql.execute(connection, "SET cohash.deadline = '1min'; SET cohash.answer_mode = exact");
  }

  @Test
  void portalReturnsEachRowInOrder() throws SQLException {
    connection.setAutoCommit(false);
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(333);
      ResultSet rows = statement.executeQuery(QUERY + " OFFSET 1200 LIMIT 7000");
      waitForSpillFileCount(1);
      for (int id = 1201; id <= 8200; id++) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getString(2)).isEqualTo(String.valueOf(id).repeat(1000));
      }
      assertThat(rows.next()).isFalse();
      waitForSpillFileCount(0);
    }
  }

  @Test
  void cursorScrollsAcrossPages() throws SQLException {
    Sql.execute(connection, "DECLARE results SCROLL CURSOR WITH HOLD FOR " + QUERY);
    assertThat(Sql.queryColumn(connection, "FETCH ABSOLUTE 3001 FROM results"))
        .containsExactly("3001");
    assertThat(Sql.queryColumn(connection, "FETCH BACKWARD ALL FROM results"))
        .isEqualTo(listIds(3000).reversed());
    assertThat(Sql.queryColumn(connection, "FETCH ALL FROM results")).isEqualTo(listIds(ROW_COUNT));
    assertThatThrownBy(
            () -> Sql.execute(connection, "DECLARE results CURSOR WITH HOLD FOR " + QUERY))
        .hasMessageContaining("already exists");
    waitForSpillFileCount(1);
    connection.close();
    waitForSpillFileCount(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"csv", "binary"})
  void copyWritesAllPages(String format) throws IOException, SQLException {
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    copies.copyOut("COPY (%s) TO STDOUT (FORMAT %s)".formatted(QUERY, format), output);
    waitForSpillFileCount(0);
    Sql.execute(
        connection, "CREATE TABLE copy_%s (id integer PRIMARY KEY, body text)".formatted(format));
    assertThat(
            copies.copyIn(
                "COPY copy_%s FROM STDIN (FORMAT %1$s)".formatted(format),
                new ByteArrayInputStream(output.toByteArray())))
        .isEqualTo(ROW_COUNT);
  }

  @Test
  void cancellationBetweenPagesIsAnError() throws SQLException {
    PGConnection client = connection.unwrap(PGConnection.class);
    CopyOut copy = client.getCopyAPI().copyOut("COPY (%s) TO STDOUT".formatted(QUERY));
    assertThat(copy.readFromCopy()).isNotEmpty();
    client.cancelQuery();
    assertThatThrownBy(
            () -> {
              for (int row = 1; row < ROW_COUNT; row++) {
                assertThat(copy.readFromCopy()).isNotEmpty();
              }
            })
        .hasMessageContaining("canceling statement");
    waitForSpillFileCount(0);
  }

  /** The result has 190 MB, although the planner estimates 32 bytes for each text. */
  @Test
  void spoolsLongValuesAfterASizeError() throws IOException, SQLException {
    CopyManager copies = connection.unwrap(PGConnection.class).getCopyAPI();
    String sql = "COPY (SELECT id, repeat(md5(id::text), 600) FROM items) TO STDOUT";
    System.clearProperty(ShuffleCosts.MIN_ROW_COUNT_PROPERTY);
    try {
      assertThat(copies.copyOut(sql, OutputStream.nullOutputStream())).isEqualTo(ROW_COUNT);
    } finally {
      System.setProperty(ShuffleCosts.MIN_ROW_COUNT_PROPERTY, "0");
    }
    waitForSpillFileCount(0);
  }

  private static List<String> listIds(int count) {
    return IntStream.rangeClosed(1, count).mapToObj(String::valueOf).toList();
  }

  /** The nodes delete their files shortly after a query. */
  private static void waitForSpillFileCount(long expected) {
    for (int pollCount = 0; pollCount < 1000 && countSpillFiles() != expected; pollCount++) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
    assertThat(countSpillFiles()).isEqualTo(expected);
  }

  /** A spill file is unlinked, so only the descriptors of the process show it. */
  private static long countSpillFiles() {
    return Arrays.stream(requireNonNull(new File("/proc/self/fd").listFiles()))
        .filter(
            descriptor -> {
              try {
                return Files.readSymbolicLink(descriptor.toPath()).toString().contains(".spill ");
              } catch (IOException _) {
                return false; // The descriptor has been closed since the listing.
              }
            })
        .count();
  }
}
