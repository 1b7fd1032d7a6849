package dev.cohash.bench;

import dev.cohash.bench.retail.PricingQuery;
import dev.cohash.bench.retail.RetailGenerator;
import dev.cohash.bench.retail.RetailLoader;
import dev.cohash.bench.retail.RetailOptions;
import dev.cohash.bench.retail.RetailTable;
import dev.cohash.launcher.SqlUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code generate} command. */
@Command(
    name = "generate",
    description = "Generates a seeded retail data set, as files or into a cluster.")
public final class GenerateCommand implements Callable<Integer> {
  static final class Destination {
    @Option(
        names = "--output-directory",
        paramLabel = "DIRECTORY",
        description = "Receives schema.sql, queries.sql and batch-N/TABLE.csv.")
    @Nullable Path outputDirectory;

    @Option(
        names = "--url",
        paramLabel = "URL",
        description = "Creates and loads the tables in this cluster.")
    @Nullable String sqlUrl;
  }

  @ArgGroup(multiplicity = "1")
  private Destination destination;

  @Mixin private RetailOptions data = new RetailOptions(1_000_000, 1);

  @Override
  public Integer call() throws IOException, SQLException {
    RetailGenerator generator = data.createGenerator();
    if (destination.outputDirectory != null) {
      writeFiles(generator, destination.outputDirectory);
    }
    if (destination.sqlUrl != null) {
      try (Connection connection = SqlUrl.openConnection(destination.sqlUrl)) {
        RetailLoader.loadHistory(connection, generator, data.getBatchCount());
      }
    }
    return 0;
  }

  private void writeFiles(RetailGenerator generator, Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    Files.write(
        outputDirectory.resolve("schema.sql"),
        RetailTable.getSchemaStatements().stream().map(sql -> sql + ";\n").toList());
    SplittableRandom random = new SplittableRandom(generator.getSpec().seed());
    Files.write(
        outputDirectory.resolve("queries.sql"),
        PricingQuery.listQueries().stream()
            .map(
                query ->
                    "-- %s\n%s;\n"
                        .formatted(query.name(), query.createSql(generator.getSpec(), random)))
            .toList());
    String batchNameFormat = "batch-%0" + String.valueOf(data.getBatchCount()).length() + "d";
    for (int batchIndex = 0; batchIndex < data.getBatchCount(); batchIndex++) {
      generator.writeFiles(
          generator.getSpec().getHistoryBatch(batchIndex, data.getBatchCount()),
          outputDirectory.resolve(batchNameFormat.formatted(batchIndex + 1)));
    }
  }
}
