package dev.cohash.system.command;

import static dev.cohash.system.Sql.execute;
import static dev.cohash.system.Sql.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.launcher.ClusterSpec;
import dev.cohash.launcher.LocalCluster;
import dev.cohash.system.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterWarmUpTest {
  private static final ClusterSpec SPEC = new ClusterSpec(2, 16, 1);

  @Test
  void restartQueriesTheLargestTable(@TempDir Path directory) throws IOException, SQLException {
    try (ProcessCluster cluster = ProcessCluster.start(directory, SPEC)) {
      try (Connection connection = cluster.openConnection(0)) {
        execute(
            connection,
            """
            SET cohash.deadline = '2min';
            CREATE TABLE parent (id integer PRIMARY KEY) DISTRIBUTED BY (id);
            CREATE TABLE "Child %s" ("Parent" integer REFERENCES parent, note text, amount numeric(8,2))
              COLOCATE WITH parent ("Parent");
            INSERT INTO parent SELECT generate_series(1, 100);
            INSERT INTO "Child %s" SELECT id, 'x', amount FROM parent, generate_series(1, 1000) amount""");
      }
      cluster.processes().stopCluster();
      LocalCluster.startCluster(directory, SPEC);

      try (Connection connection = cluster.openConnection(0)) {
        execute(connection, "SET cohash.deadline = '2min'");
        List<String> queries =
            queryColumn(connection, "SELECT query FROM cohash.queries WHERE query LIKE '%GROUP%'");
        assertThat(queries)
            .isNotEmpty()
            .allSatisfy(
                sql -> assertThat(sql).contains("FROM public.\"Child %s\" t JOIN public.parent"));
        assertThat(queryColumn(connection, queries.getFirst())).hasSize(100).containsOnly("1000");
      }
    }
  }
}
