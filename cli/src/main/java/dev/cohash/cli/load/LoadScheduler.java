package dev.cohash.cli.load;

import com.google.common.base.Throwables;
import dev.cohash.cli.client.ConnectionOptions;
import dev.cohash.cli.client.TerminalText;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.coordinator.history.HistorySelection;
import java.io.IOException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Loads batches in parallel. Commits overlap until a batch turns out to reference rows of an
 * unfinished earlier one; from then on, and always for upserts, batches upload in parallel and
 * commit in order. After a failure no further batch starts.
 */
final class LoadScheduler {
  private final Coordinators coordinators;
  private final LoadJob job;
  private final BatchSender sender;
  private final Progress progress;
  private final AtomicInteger finishedBatchCount = new AtomicInteger();
  private final AtomicLong rowCount = new AtomicLong();
  private volatile ResumePlanner planner;
  private volatile boolean commitsInOrder;
  private volatile boolean hasFailed;

  LoadScheduler(Coordinators coordinators, LoadJob job, BatchSender sender, Progress progress) {
    this.coordinators = coordinators;
    this.job = job;
    planner = new ResumePlanner(job, HistorySnapshot.EMPTY);
    this.sender = sender;
    this.progress = progress;
  }

  /** Loads one stage after the other, and returns whether every batch is committed. */
  boolean loadStages(List<List<BatchFiles>> stages, int jobCount) throws IOException, SQLException {
    if (!job.listDirectories().isEmpty()) {
      planner = readPlanner();
    }
    stages.forEach(batches -> loadBatches(batches, jobCount));
    int batchCount = stages.stream().mapToInt(List::size).sum();
    if (batchCount > 1) {
      progress.printResult(
          String.format(
              Locale.ROOT,
              "%,d of %,d batches are committed; this run loaded %,d rows in %.1f s.%s",
              finishedBatchCount.get(),
              batchCount,
              rowCount.get(),
              progress.getElapsedSeconds(),
              hasFailed ? " Repeat the command to resume." : ""));
    }
    return finishedBatchCount.get() == batchCount;
  }

  private void loadBatches(List<BatchFiles> batches, int jobCount) {
    commitsInOrder = job.isUpsert;
    try (ExecutorService executor = Executors.newFixedThreadPool(jobCount)) {
      // True once every batch before the next one is committed; false if one is not.
      CompletableFuture<Boolean> prefix = CompletableFuture.completedFuture(true);
      for (BatchFiles batch : batches) {
        CompletableFuture<Boolean> predecessors = prefix;
        prefix =
            CompletableFuture.supplyAsync(() -> tryBatch(batch, predecessors), executor)
                .exceptionally(
                    defect -> reportFailure(batch, Throwables.getStackTraceAsString(defect)))
                .thenCombine(predecessors, Boolean::logicalAnd);
      }
      prefix.join();
    }
  }

  private boolean tryBatch(BatchFiles batch, CompletableFuture<Boolean> predecessors) {
    try {
      return !hasFailed && loadBatch(batch, predecessors);
    } catch (SQLException e) {
      return reportFailure(
          batch,
          ConnectionOptions.describeError(e)
              + (Coordinators.isTransient(e) && !batch.isDirectory()
                  ? "\nThe batch may have committed. To load it exactly once, repeat the command with --batch-id "
                      + batch.name()
                  : ""));
    } catch (IOException e) {
      return reportFailure(batch, e.toString());
    } catch (SqlException e) {
      return reportFailure(batch, TerminalText.formatError(e));
    }
  }

  /** Plans the batch again if a concurrent command commits a duplicate of it first. */
  private boolean loadBatch(BatchFiles batch, CompletableFuture<Boolean> predecessors)
      throws IOException, SQLException {
    ResumePlanner batchPlanner = planner;
    while (true) {
      try {
        return executePlan(batch, batchPlanner, predecessors);
      } catch (SQLException e) {
        if (!SqlState.EXCLUSION_VIOLATION.getCode().equals(e.getSQLState())) {
          throw e;
        }
        long knownVersion = batchPlanner.getKnownVersion();
        batchPlanner = readPlanner();
        if (batchPlanner.getKnownVersion() == knownVersion) {
          throw e;
        }
        planner = batchPlanner;
      }
    }
  }

  private ResumePlanner readPlanner() throws IOException, SQLException {
    Set<Integer> tableOids = new HashSet<>();
    Set<String> pathKeys = new HashSet<>();
    for (SourceDirectory directory : job.listDirectories()) {
      tableOids.addAll(directory.filesByTable.keySet());
      if (directory.hasValuesInPath()) {
        pathKeys.add(HistorySelection.getPathKey(directory.location));
      }
    }
    return new ResumePlanner(
        job,
        coordinators.runWithRetries(
            "load history",
            connection -> HistorySnapshot.readHistory(connection, tableOids, pathKeys)));
  }

  private boolean executePlan(
      BatchFiles batch, ResumePlanner batchPlanner, CompletableFuture<Boolean> predecessors)
      throws IOException, SQLException {
    ResumePlanner.Plan plan = batchPlanner.planBatch(batch);
    sender.reportSkippedFiles(batch, plan);
    if (plan.remainingFiles().files().isEmpty()) {
      finishedBatchCount.incrementAndGet();
      return true;
    }
    return coordinators.runWithRetries(
        batch.name(),
        connection -> {
          while (true) {
            BatchSender.Upload upload = sender.uploadBatch(connection, plan);
            if (commitsInOrder && !predecessors.join()) {
              return false;
            }
            boolean isInOrder = predecessors.isDone();
            try {
              rowCount.addAndGet(sender.commitBatch(connection, upload));
              finishedBatchCount.incrementAndGet();
              return true;
            } catch (SQLException e) {
              if (isInOrder || !SqlState.FOREIGN_KEY_VIOLATION.getCode().equals(e.getSQLState())) {
                throw e;
              }
              commitsInOrder = true;
            }
          }
        });
  }

  private boolean reportFailure(BatchFiles batch, String message) {
    hasFailed = true;
    progress.printWarning("cohash: " + (batch.isDirectory() ? batch.name() + ": " : "") + message);
    return false;
  }
}
