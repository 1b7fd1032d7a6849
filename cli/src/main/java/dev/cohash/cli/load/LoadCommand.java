package dev.cohash.cli.load;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.cli.client.ConnectionOptions;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Help;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The {@code load} command. */
@Command(name = "load", description = "Loads CSV, gzipped CSV and Parquet files.")
public final class LoadCommand implements Callable<Integer> {
  private static final int MAX_JOB_COUNT = 256;

  private interface Loader {
    /** Returns whether every batch is committed. */
    boolean loadBatches(List<BatchFiles> batches) throws IOException, SQLException;
  }

  @Spec private CommandSpec commandSpec;

  @Parameters(
      arity = "1..*",
      paramLabel = "[TABLE=]FILE|[TABLE=]DIRECTORY",
      description =
          "Files form one batch; a file's table is by default its name up to the first dot. Each directory of such files is a batch. Directories named COLUMN=VALUE supply the columns that a file lacks.")
  private List<String> paths;

  @Mixin private ConnectionOptions connection;

  @Option(
      names = "--batch-id",
      paramLabel = "ID",
      description =
          "A repeated id commits once. For files the default is random, and is reused after a command that did not learn its outcome. Directories are compared only with those that were loaded under the same id.")
  private @Nullable String batchId;

  @Option(
      names = "--duplicates",
      paramLabel = "skip|load",
      description =
          "What to do with a directory that has the files of one that was loaded from another path, and with the loaded files of a directory that has changed.")
  private LoadJob.@Nullable DuplicateAction duplicateAction;

  @Option(names = "--check", description = "Lists bad rows, checks keys, and loads nothing.")
  private boolean check;

  @Option(
      names = "--max-errors",
      paramLabel = "COUNT",
      description = "How many bad rows --check lists.")
  private int maxErrorCount = 100;

  @Option(names = "--upsert", description = "Replaces the rows whose primary key exists.")
  private boolean upsert;

  @Option(names = "--jobs", paramLabel = "COUNT", description = "Batches to load at a time.")
  private int jobCount = 1;

  @Option(
      names = "--first",
      split = ",",
      paramLabel = "TABLE",
      showDefaultValue = Help.Visibility.NEVER,
      description =
          "Loads these tables of every directory before the rest, as batches of their own. Name the tables that other directories reference, so that commits can overlap.")
  private List<String> firstTableNames = new ArrayList<>();

  @Option(
      names = "--retries",
      paramLabel = "COUNT",
      description = "Retries of a batch after a transient failure, each on the next coordinator.")
  private int retryCount = 8;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description =
          "How long to wait for a commit, or for the coordinator to take rows, before retrying.")
  private int timeoutSeconds = 1800;

  @Option(
      names = "--state-directory",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:XDG_STATE_HOME:-${env:HOME:-${sys:user.home}}/.local/state}/cohash",
      description = "Holds the random batch id of files while their outcome is unknown.")
  private Path stateDirectory;

  @Mixin private FileOptions fileOptions;

  @Override
  public Integer call() throws IOException, SQLException {
    checkArgument(
        jobCount >= 1 && jobCount <= MAX_JOB_COUNT,
        "--jobs is %s, not 1 to %s",
        jobCount,
        MAX_JOB_COUNT);
    fileOptions.checkValues();
    List<BatchFiles> batches = BatchFiles.resolveArguments(paths, batchId, upsert);
    try (Progress progress =
        new Progress(
            commandSpec.commandLine().getOut(), commandSpec.commandLine().getErr(), batches)) {
      Coordinators coordinators =
          new Coordinators(connection, retryCount, timeoutSeconds, progress);
      TargetCatalog catalog = coordinators.runWithRetries("catalog", TargetCatalog::readCatalog);
      BatchSender sender = new BatchSender(catalog, fileOptions, upsert, progress);
      if (check) {
        return new BatchChecker(coordinators, sender, maxErrorCount, progress).checkBatches(batches)
            ? ExitCode.OK
            : ExitCode.SOFTWARE;
      }
      FileInspector inspector = new FileInspector(sender::readPathValues, sender::hashLeadingRows);
      Loader loader =
          namedBatches -> {
            List<List<BatchFiles>> stages = splitStages(namedBatches, catalog);
            LoadJob job =
                new LoadJob(
                    stages.stream().flatMap(List::stream).toList(),
                    batchId != null && batches.getFirst().isDirectory() ? batchId : "",
                    duplicateAction,
                    upsert,
                    fileOptions.ignoresColumns(),
                    catalog,
                    inspector);
            return new LoadScheduler(coordinators, job, sender, progress)
                .loadStages(stages, jobCount);
          };
      BatchFiles batch = batches.getFirst();
      if (batchId != null || batch.isDirectory()) {
        return loader.loadBatches(batches) ? ExitCode.OK : ExitCode.SOFTWARE;
      }
      long clusterId = coordinators.runWithRetries("catalog", TargetCatalog::readClusterId);
      try (PendingBatchId pendingId =
          storeBatchId(clusterId, catalog, inspector, batch, progress)) {
        boolean succeeded =
            loader.loadBatches(
                List.of(new BatchFiles(pendingId.getBatchId(), null, batch.files())));
        if (succeeded || (!pendingId.isReused() && sender.hasCommittedNothing())) {
          pendingId.deleteState();
        }
        return succeeded ? ExitCode.OK : ExitCode.SOFTWARE;
      }
    }
  }

  private PendingBatchId storeBatchId(
      long clusterId,
      TargetCatalog catalog,
      FileInspector inspector,
      BatchFiles batch,
      Progress progress) {
    try {
      PendingBatchId pendingId =
          new PendingBatchId(stateDirectory, clusterId, catalog, inspector, batch);
      if (pendingId.isReused()) {
        progress.printWarning(
            "%s: reusing the id of an earlier command that may have committed these files. To load them regardless, pass a new --batch-id."
                .formatted(pendingId.getBatchId()));
      }
      return pendingId;
    } catch (IOException e) {
      throw new SqlException(
          SqlState.IO_ERROR,
          "the batch id cannot be stored in %s: %s".formatted(stateDirectory, e),
          "Pass a writable --state-directory, or a --batch-id.");
    }
  }

  /** Returns the batches of the {@code --first} tables, and then those of the other tables. */
  private List<List<BatchFiles>> splitStages(List<BatchFiles> batches, TargetCatalog catalog) {
    checkArgument(
        firstTableNames.isEmpty() || batches.getFirst().isDirectory(),
        "--first applies to directories, not to files");
    List<Table> firstTables = firstTableNames.stream().map(catalog::getTable).toList();
    return Stream.of(true, false)
        .map(
            isFirst ->
                batches.stream()
                    .map(
                        batch ->
                            batch.selectFiles(
                                file -> firstTables.contains(catalog.getTable(file)) == isFirst))
                    .filter(batch -> !batch.files().isEmpty())
                    .toList())
        .toList();
  }
}
