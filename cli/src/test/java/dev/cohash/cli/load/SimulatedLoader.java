package dev.cohash.cli.load;

import static java.util.Objects.requireNonNull;

import dev.cohash.cli.load.BatchFiles.TableFile;
import dev.cohash.cli.load.LoadJob.DuplicateAction;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.type.DataType;
import dev.cohash.coordinator.history.FileRequest;
import dev.cohash.coordinator.history.LegacyBatchId;
import dev.cohash.metadata.commit.FileSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs the planner against a table {@code notes} and a load history in memory. */
final class SimulatedLoader {
  private static final int TABLE_OID = 1;

  private final TargetCatalog catalog =
      new TargetCatalog(
          Map.of(
              "notes",
              TargetCatalog.createTable(
                  TABLE_OID,
                  RelationName.createPublic("notes"),
                  List.of(new Column("note", DataType.TEXT, true)))));
  private final List<PastLoad> loads = new ArrayList<>();
  private final List<HistorySnapshot.LegacyLoad> legacyLoads = new ArrayList<>();
  private final List<String> rows = new ArrayList<>();
  private long loadVersion;

  TargetCatalog getCatalog() {
    return catalog;
  }

  /** Returns the lines of the loaded files, in the order of their commits. */
  List<String> listRows() {
    return List.copyOf(rows);
  }

  void addLegacyId(String batchId) {
    legacyLoads.add(
        new HistorySnapshot.LegacyLoad(
            ++loadVersion, LegacyBatchId.parseId(batchId).orElseThrow(), List.of(TABLE_OID)));
  }

  /** Commits each batch until one fails, and returns the names of their files. */
  List<String> loadDirectories(
      Path root, @Nullable DuplicateAction action, boolean upsert, String... pathValues)
      throws IOException {
    List<BatchFiles> batches = BatchFiles.resolveArguments(List.of("notes=" + root), null, upsert);
    FileInspector inspector =
        new FileInspector(
            _ -> new PathValues(List.of(pathValues), List.of(pathValues), List.of(pathValues)),
            file ->
                readRows(file).stream()
                    .map(line -> RowSample.hashRow(TABLE_OID, List.of(line)))
                    .toList());
    ResumePlanner planner =
        new ResumePlanner(
            new LoadJob(batches, "", action, upsert, false, catalog, inspector),
            new HistorySnapshot(List.copyOf(loads), legacyLoads));
    List<String> names = new ArrayList<>();
    for (BatchFiles batch : batches) {
      ResumePlanner.Plan plan = planner.planBatch(batch);
      if (plan.files() != null) {
        recordFiles(FileRequest.parseRequest(plan.files().formatRequest()));
      }
      for (TableFile file : plan.remainingFiles().files()) {
        names.add(file.path().getFileName().toString());
        rows.addAll(readRows(file));
      }
    }
    return names;
  }

  private void recordFiles(FileRequest request) {
    loadVersion++;
    for (FileSet fileSet : requireNonNull(request.fileSets().get((long) TABLE_OID))) {
      loads.add(
          new PastLoad(
              loadVersion,
              TABLE_OID,
              request.jobId(),
              request.label(),
              fileSet.location(),
              fileSet.identity(),
              fileSet.version(),
              fileSet.partitionHashes(),
              fileSet.scope(),
              fileSet.files().unpackFiles()));
    }
  }

  private static List<String> readRows(TableFile file) {
    try {
      return Files.readAllLines(file.path()).stream().skip(1).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
