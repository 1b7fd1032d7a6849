package dev.cohash.system.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.cohash.system.SalesFixture;
import dev.cohash.system.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs the tests in src/test/resources/clients with the interpreter in the property {@code
 * clients.python}. One is skipped if that interpreter lacks its client.
 */
class PythonClientTest {
  /** Distributions install their Python packages for this interpreter. */
  private static final String PYTHON = System.getProperty("clients.python", "/usr/bin/python3");

  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException, SQLException {
    cluster = SalesFixture.startCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = ':',
      value = {
        "adbc: adbc_driver_postgresql, polars",
        "asyncpg: asyncpg",
        "ibis: ibis, psycopg",
        "odbc: pyodbc",
        "pandas: pandas, psycopg2, sqlalchemy",
        "pgbouncer: psycopg",
        "pgcli: pgcli, pexpect",
        "psycopg: psycopg",
        "superset: superset, psycopg2"
      })
  void passesClientTests(String clientName, String requiredModules)
      throws IOException, InterruptedException {
    assumeTrue(
        new ProcessBuilder(PYTHON, "-c", "import " + requiredModules)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor()
            == 0,
        PYTHON + " lacks " + requiredModules);

    assertThat(
            cluster.runClient(
                PYTHON,
                "-B",
                "-m",
                "unittest",
                "discover",
                "--start-directory=src/test/resources/clients",
                "--pattern=test_%s.py".formatted(clientName)))
        .containsPattern("Ran [1-9]");
  }
}
