package dev.cohash.demo;

import dev.cohash.demo.retail.ParallelRetailLoader;
import dev.cohash.demo.retail.PricingQuery;
import dev.cohash.demo.retail.RetailGenerator;
import dev.cohash.demo.retail.RetailLoader;
import dev.cohash.demo.retail.RetailOptions;
import dev.cohash.demo.retail.RetailTable;
import dev.cohash.launcher.SqlUrl;
import dev.cohash.launcher.TlsParameters;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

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
        description = "Creates and loads the tables in this cluster; repeat for more coordinators.")
    @Nullable List<String> sqlUrls;
  }

  @ArgGroup(multiplicity = "1")
  private Destination destination;

  @Mixin private RetailOptions data = new RetailOptions(1_000_000, 1);

  @Spec private CommandSpec commandSpec;

  @Option(
      names = "--jobs",
      paramLabel = "COUNT",
      description =
          "Concurrent batches, spread over the URLs. With this option, all customers are loaded before the orders, so that no batch depends on another.")
  private @Nullable Integer jobCount;

  @Option(
      names = "--slice",
      paramLabel = "INDEX",
      description =
          "Loads only this one of --slices parts, counting from 0. Slice 0 also creates the tables and loads the customers; the others wait for that.")
  private int sliceIndex;

  @Option(names = "--slices", paramLabel = "COUNT")
  private int sliceCount = 1;

  @Override
  public Integer call() throws IOException, SQLException, InterruptedException {
    RetailGenerator generator = data.createGenerator();
    if (destination.outputDirectory != null) {
      writeFiles(generator, destination.outputDirectory);
    }
    if (destination.sqlUrls != null) {
      loadCluster(
          generator,
          destination.sqlUrls.stream()
              .map(url -> TlsParameters.addDefaults(url, System.getenv()))
              .toList());
    }
    return 0;
  }

  private void loadCluster(RetailGenerator generator, List<String> sqlUrls)
      throws IOException, SQLException, InterruptedException {
    if (jobCount == null && sliceCount == 1 && sliceIndex == 0 && sqlUrls.size() == 1) {
      try (Connection connection = SqlUrl.openConnection(sqlUrls.getFirst())) {
        RetailLoader.loadHistory(connection, generator, data.getBatchCount());
      }
    } else {
      new ParallelRetailLoader(
              generator,
              sqlUrls,
              Objects.requireNonNullElse(jobCount, sqlUrls.size()),
              commandSpec.commandLine().getErr())
          .loadSlice(data.getBatchCount(), sliceIndex, sliceCount);
    }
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
