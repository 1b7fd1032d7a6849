package dev.cohash.cli.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import dev.cohash.cli.load.ResumePlanner.DuplicateAction;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.type.DataType;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResumePlannerTest {
  @TempDir Path directory;

  @TempDir Path rootDirectory;
  private final Map<String, Long> versionsByBatchId = new HashMap<>();

  @Test
  void stopsAtADuplicateThatAConcurrentCommandCommitted() throws IOException {
    BatchFiles first = writeBatch("first");
    BatchFiles second = writeBatch("second");
    ResumePlanner secondPlanner = createPlanner(second);
    String firstId = createPlanner(first).planBatch(first).batchId();
    String exclusion = requireNonNull(secondPlanner.planBatch(second).exclusion());
    List<String> words = Splitter.on(' ').splitToList(exclusion);

    assertThat(words).hasSize(4).startsWith("0");
    assertThat(firstId).contains(words.get(1)).doesNotContain(words.get(1) + words.get(2));
    assertThat(secondPlanner.planBatch(second).batchId()).contains(words.get(1) + words.get(2));
    assertThatThrownBy(
            () -> secondPlanner.withCommittedVersions(Map.of(firstId, 1L)).planBatch(second))
        .hasMessageContaining("loaded from another path");
  }

  @ParameterizedTest
  @NullSource
  @EnumSource(DuplicateAction.class)
  void excludesALoadOfTheSamePathWithAnotherInode(@Nullable DuplicateAction action)
      throws IOException {
    BatchFiles batch = writeBatch("first");
    String firstId = createPlanner(batch).planBatch(batch).batchId();
    Files.move(directory.resolve("first"), directory.resolve("old"));
    writeBatch("first");
    ResumePlanner planner = createPlanner(batch, action);
    ResumePlanner.Plan plan = planner.planBatch(batch);

    assertThat(plan.batchId()).isNotEqualTo(firstId);
    assertThat(firstId)
        .contains(
            Splitter.on(CharMatcher.anyOf(" +"))
                .splitToList(requireNonNull(plan.exclusion()))
                .getLast());
    assertThat(
            planner
                .withCommittedVersions(Map.of(firstId, 1L))
                .planBatch(batch)
                .remainingFiles()
                .files())
        .isEmpty();
  }

  @Test
  void stopsAtAMovedDirectoryWhoseRowsAllChanged() throws IOException {
    directory = rootDirectory.resolve("day");
    writeNote("day/0.csv", "a\nb");
    commitDirectory(null);
    for (String name : List.of("corrected", "final")) {
      directory = Files.move(directory, rootDirectory.resolve(name));
      writeNote(name + "/0.csv", name);

      assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("moved and changed");
      assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
          .hasMessageContaining("moved and changed");
      assertThat(commitDirectory(DuplicateAction.LOAD)).containsExactly("0.csv");
    }
  }

  @Test
  void excludesTheIdsThatAFullListOmits() throws IOException {
    BatchFiles batch = writeBatch("first");
    for (long version = 1; version <= TargetCatalog.MAX_LISTED_ID_COUNT; version++) {
      versionsByBatchId.put("other-" + version, version);
    }
    ResumePlanner planner = createPlanner(batch).withCommittedVersions(versionsByBatchId);

    assertThat(planner.planBatch(batch).exclusion()).startsWith("0 ");
    versionsByBatchId.remove("other-1");
    assertThat(planner.withCommittedVersions(versionsByBatchId).planBatch(batch).exclusion())
        .startsWith(TargetCatalog.MAX_LISTED_ID_COUNT + " ");
  }

  @Test
  void loadsDirectoriesInTheOrderOfTheirNumbers() throws IOException {
    List<String> names = List.of("batch-0", "batch-001", "batch-2", "batch-03", "batch-10");
    for (String name : names) {
      writeNote(name + "/notes.csv", name);
    }

    assertThat(BatchFiles.resolveArguments(List.of(rootDirectory.toString()), null))
        .map(BatchFiles::name)
        .isEqualTo(names);
  }

  @Test
  void takesNoSchemaNameForAPartOfATableName() {
    TargetCatalog catalog = createCatalog(Map.of());

    assertThat(catalog.getTable("No-tes").id()).isOne();
    assertThatThrownBy(() -> catalog.getTable("no.tes")).hasMessageContaining("does not exist");
  }

  @Test
  void upsertsFilesThatChangedBackOnceForEachChange() throws IOException {
    BatchFiles batch = writeBatch("export");
    Map<String, Long> committedVersions = new HashMap<>();
    for (String note : List.of("x", "y", "x", "y", "z", "x")) {
      Files.writeString(batch.files().getFirst().path(), "note\n" + note + "\n");
      ResumePlanner planner =
          new ResumePlanner(
              createCatalog(committedVersions),
              List.of(batch),
              null,
              true,
              _ -> new PathValues(List.of(), List.of(), List.of()),
              ResumePlannerTest::hashRows);
      ResumePlanner.Plan plan = planner.planBatch(batch);
      assertThat(plan.remainingFiles()).isEqualTo(batch);
      assertThat(committedVersions.put(plan.batchId(), committedVersions.size() + 1L)).isNull();

      assertThat(
              planner
                  .withCommittedVersions(committedVersions)
                  .planBatch(batch)
                  .remainingFiles()
                  .files())
          .isEmpty();
    }
  }

  @Test
  void findsAddedFilesThatAreOlderThanTheLoadedOnes() throws IOException {
    writeFiles(0, 1);
    commitDirectory(null);
    writeFiles(1, 2);
    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("1.csv");
    writeFiles(2, 4);
    writeFiles(1, 2);

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("had 2 of its 4 files");
    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("2.csv", "3.csv");
    assertThat(commitDirectory(null)).isEmpty();
  }

  @Test
  void stopsIfTheSearchForLoadedFilesIsIncomplete() throws IOException {
    writeFiles(0, 21);
    commitDirectory(null);
    Files.delete(directory.resolve("0.csv"));

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("unknown which");
    assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
        .hasMessageContaining("unknown which");
    assertThat(commitDirectory(DuplicateAction.LOAD)).hasSize(20);
  }

  @Test
  void stopsIfOnlyTheFilesOfAnEarlierLoadRemain() throws IOException {
    writeFiles(0, 1);
    commitDirectory(null);
    writeFiles(1, 3);
    commitDirectory(DuplicateAction.SKIP);
    Files.delete(directory.resolve("2.csv"));

    assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
        .hasMessageContaining("unknown which");
  }

  @Test
  void stopsAtReplacedFiles() throws IOException {
    writeFiles(0, 1);
    commitDirectory(null);
    Files.delete(directory.resolve("0.csv"));
    writeFiles(1, 17);

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("has changed");
    assertThat(commitDirectory(DuplicateAction.LOAD)).hasSize(16);
  }

  @ParameterizedTest
  @CsvSource({"false,", "true,", "false, SKIP", "true, SKIP"})
  void stopsIfTheLargestFileChanged(boolean isDeleted, @Nullable DuplicateAction action)
      throws IOException {
    writeFiles(9, 11);
    commitDirectory(null);
    Files.writeString(directory.resolve("10.csv"), "note\n10\nappended");
    if (isDeleted) {
      Files.delete(directory.resolve("10.csv"));
    }

    assertThatThrownBy(() -> commitDirectory(action)).hasMessageContaining("has changed");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAtARenamedDirectory(boolean hasAnchor) throws IOException {
    selectDirectory("first");
    writeFiles(0, 2);
    commitDirectory(null, "east");
    if (!hasAnchor) {
      String batchId = versionsByBatchId.keySet().iterator().next();
      versionsByBatchId.put(batchId.replaceFirst("@\\w+-", "@"), versionsByBatchId.remove(batchId));
    }
    directory = Files.move(directory, directory.resolveSibling("done"));

    assertThatThrownBy(() -> commitDirectory(null, "east")).hasMessageContaining("#day@");
    assertThat(commitDirectory(DuplicateAction.SKIP, "east")).isEmpty();
    assertThat(commitDirectory(null, "west")).hasSize(2);
  }

  @Test
  void findsTheAddedFilesOfARenamedDirectory() throws IOException {
    selectDirectory("first");
    writeFiles(0, 2);
    commitDirectory(null);
    directory = Files.move(directory, rootDirectory.resolve("done"));
    writeFiles(10, 11);

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("as batch day@");
    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("10.csv");
    assertThat(commitDirectory(null)).isEmpty();
  }

  @Test
  void stopsAtARenamedDirectoryThatLostASmallerFile() throws IOException {
    selectDirectory("first");
    writeFiles(9, 11);
    commitDirectory(null);
    directory = Files.move(directory, rootDirectory.resolve("done"));
    Files.delete(directory.resolve("9.csv"));

    assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
        .hasMessageContaining("largest file");
  }

  @ParameterizedTest
  @CsvSource({"first/renamed, 10.csv", "second/day, 10.csv", "first/renamed, 9.csv"})
  void stopsAtAnotherPathWithAnotherLargestFile(String path, String editedName) throws IOException {
    selectDirectory("first");
    writeFiles(9, 11);
    commitDirectory(null);
    Files.createDirectories(rootDirectory.resolve("second"));
    directory = Files.move(directory, rootDirectory.resolve(path));
    Files.writeString(directory.resolve(editedName), "note\nedited");

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("unknown which");
    assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
        .hasMessageContaining("unknown which");
    assertThat(commitDirectory(DuplicateAction.LOAD)).hasSize(2);
  }

  @ParameterizedTest
  @CsvSource({"first/renamed, 1", "second/day, 1", "first/renamed, 40"})
  void stopsAtAnotherPathWhoseFilesWereAllExtended(String path, int fileCount) throws IOException {
    selectDirectory("first");
    writeFiles(0, fileCount);
    commitDirectory(null);
    Files.createDirectories(rootDirectory.resolve("second"));
    directory = Files.move(directory, rootDirectory.resolve(path));
    for (int index = 0; index < fileCount; index++) {
      Files.writeString(directory.resolve(index + ".csv"), "note\n%d\nadded".formatted(index));
    }

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("has rows that");
    assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
        .hasMessageContaining("has rows that");
    assertThat(commitDirectory(DuplicateAction.LOAD)).hasSize(fileCount);
  }

  @Test
  void stopsAtAnotherPathThatRetainsOnlyItsEighthLargestFile() throws IOException {
    selectDirectory("first");
    writeFiles(9, 17);
    commitDirectory(null);
    moveDirectory("second");
    for (int index = 10; index < 17; index++) {
      Files.writeString(directory.resolve(index + ".csv"), "note\nreplaced" + index);
    }

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("the file 9.csv");
  }

  @ParameterizedTest
  @CsvSource({
    "first/next, a;b;c, a;b;c;d",
    "second/day, a;b;c;d, a;b;x;y",
    "second/day, a;a;b;b, a;b"
  })
  void loadsADirectoryThatSharesNoIdentifyingRows(String path, String loadedRows, String newRows)
      throws IOException {
    selectDirectory("first");
    writeNote("first/day/0.csv", loadedRows.replace(';', '\n'));
    commitDirectory(null);
    writeNote(path + "/0.csv", newRows.replace(';', '\n'));
    directory = rootDirectory.resolve(path);

    assertThat(commitDirectory(null)).hasSize(1);
  }

  @Test
  void ignoresASharedFileWithoutRows() throws IOException {
    for (int index = 0; index < 2; index++) {
      selectDirectory("parent" + index);
      writeFiles(index, index + 1);
      Files.writeString(directory.resolve("empty.csv"), "note\n");

      assertThat(commitDirectory(null)).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({"02/01, false", "02/03, false", "02/01, true", "02/03, true"})
  void ignoresALoadWithoutRows(String path, boolean upsert) throws IOException {
    writeNote("01/01/east.csv", "");
    commitDirectories("01/01", null, upsert);
    writeNote("01/02/east.csv", "a");
    commitDirectories("01/02", null, upsert);
    writeNote(path + "/east.csv", "");
    writeNote(path + "/west.csv", "b");
    writeNote("03/01/east.csv", "");

    assertThat(commitDirectories(path, null, upsert)).isEqualTo(2);
    assertThat(commitDirectories("03/01", null, upsert)).isEqualTo(1);
  }

  @Test
  void identifiesALoadWhoseLargestFileHasNoRowsByItsOtherFiles() throws IOException {
    for (int index = 0; index < 2; index++) {
      selectDirectory("parent" + index);
      writeFiles(index, index + 1);
      Files.writeString(directory.resolve("empty.csv"), "the longest header\n");

      assertThat(commitDirectory(null)).hasSize(2);
    }
    directory = Files.move(directory, directory.resolveSibling("done"));
    assertThat(commitDirectory(DuplicateAction.SKIP)).isEmpty();
    directory = Files.move(directory, directory.resolveSibling("day"));
    moveDirectory("archive");
    writeFiles(2, 3);

    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("2.csv");
  }

  @Test
  void ignoresAFileThatSeveralDirectoriesHad() throws IOException {
    for (int index = 10; index < 13; index++) {
      selectDirectory("parent" + index);
      writeFiles(0, 1);
      writeFiles(index, index + 1);

      assertThat(commitDirectory(index == 11 ? DuplicateAction.LOAD : null)).hasSize(2);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAtAnEditedDirectoryThatWasLoadedFromTwoPaths(boolean editsAllFiles) throws IOException {
    selectDirectory("first");
    writeFiles(100, 115);
    commitDirectory(null);
    directory = Files.move(directory, directory.resolveSibling("old"));
    writeFiles(10, 11);
    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("10.csv");
    directory = Files.move(directory, directory.resolveSibling("corrected"));
    for (int index = 100; index < 115; index++) {
      Path path = directory.resolve(index + ".csv");
      String hash = ResumePlanner.hashFile(new BatchFiles.TableFile("", path, Files.size(path)));
      String anchor = "@" + hash.substring(0, DirectoryBatchId.ANCHOR_CHARS);
      if (editsAllFiles
          || versionsByBatchId.keySet().stream().anyMatch(id -> id.contains(anchor))) {
        Files.writeString(path, "note\n%d\nadded".formatted(index));
      }
    }

    assertThatThrownBy(() -> commitDirectory(null))
        .hasMessageContaining(editsAllFiles ? "has rows that" : "the file");
  }

  @Test
  void stopsAtTheConcatenatedRowsOfTwoLoadedDirectories() throws IOException {
    writeNote("day-1/0.csv", "a\nb\nc");
    writeNote("day-2/0.csv", "d\ne\nf");
    commitDirectories("", null, false);
    Files.delete(rootDirectory.resolve("day-1/0.csv"));
    Files.delete(rootDirectory.resolve("day-2/0.csv"));
    writeNote("month/0.csv", "a\nb\nc\nd\ne\nf");

    assertThatThrownBy(() -> commitDirectories("", null, false))
        .hasMessageContaining("has rows that");
  }

  /** An id records the smallest of 2 files, and not the smallest of 30. */
  @ParameterizedTest
  @CsvSource({"2, false", "2, true", "30, false", "30, true"})
  void commitsNoFileThatWasMovedFromALaterDirectory(int fileCount, boolean isTargetLoaded)
      throws IOException {
    directory = Files.createDirectory(rootDirectory.resolve("inbox"));
    writeFiles(9, 9 + fileCount);
    Path archive = Files.createDirectory(rootDirectory.resolve("archive"));
    if (isTargetLoaded) {
      writeNote("archive/old.csv", "old");
    }
    commitDirectories("", null, false);
    Map<String, Long> expectedVersions = Map.copyOf(versionsByBatchId);
    Files.move(directory.resolve("9.csv"), archive.resolve("9.csv"));

    assertThatThrownBy(() -> commitDirectories("", DuplicateAction.SKIP, false))
        .hasMessageContaining("unknown which");
    assertThat(versionsByBatchId).isEqualTo(expectedVersions);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "all"})
  void commitsNoFileOfASubdividedDirectory(String path) throws IOException {
    directory = Files.createDirectories(rootDirectory.resolve(path));
    writeFiles(0, 30);
    commitDirectories("", null, false);
    Map<String, Long> expectedVersions = Map.copyOf(versionsByBatchId);
    for (int index = 0; index < 30; index++) {
      Path target = Files.createDirectory(rootDirectory.resolve("day-" + index));
      Files.move(directory.resolve(index + ".csv"), target.resolve("notes.csv"));
    }

    assertThatThrownBy(() -> commitDirectories("", null, false))
        .hasMessageContaining("unknown which");
    assertThat(versionsByBatchId).isEqualTo(expectedVersions);
  }

  @Test
  void loadsACopyOfAFileThatAnotherDirectoryOfTheCommandRetains() throws IOException {
    directory = Files.createDirectory(rootDirectory.resolve("inbox"));
    writeFiles(9, 11);
    commitDirectories("", null, false);
    writeNote("archive/9.csv", "9");
    writeNote("inbox/added.csv", "added");

    assertThat(commitDirectories("", DuplicateAction.SKIP, false)).isEqualTo(2);
  }

  @Test
  void omitsASymbolicLinkToAFileOfTheSameBatchAndTable() throws IOException {
    Path target = Files.writeString(directory.resolve("notes.v2.csv"), "note\nx\n");
    Files.createSymbolicLink(directory.resolve("notes.latest.csv"), target.getFileName());
    Files.createSymbolicLink(directory.resolve("tags.csv"), target);
    writeNote("external.csv", "y");
    for (String name : List.of("notes.a.csv", "notes.b.csv")) {
      Files.createSymbolicLink(directory.resolve(name), rootDirectory.resolve("external.csv"));
    }

    assertThat(BatchFiles.resolveArguments(List.of(directory.toString()), null).getFirst().files())
        .map(file -> file.path().getFileName().toString())
        .containsExactly("notes.a.csv", "notes.v2.csv", "tags.csv");
  }

  @Test
  void omitsASymbolicLinkToASubdirectoryButNotToASibling() throws IOException {
    writeNote("day-1/part/notes.csv", "x");
    Path target = rootDirectory.resolve("day-1/part/notes.csv");
    Files.createDirectory(rootDirectory.resolve("day-2"));
    for (String name : List.of("notes.csv", "tags.csv", "day-1/notes.csv", "day-2/notes.csv")) {
      Files.createSymbolicLink(rootDirectory.resolve(name), target);
    }

    assertThat(BatchFiles.resolveArguments(List.of(rootDirectory.toString()), null))
        .map(
            batch ->
                batch.files().stream()
                    .map(file -> rootDirectory.relativize(file.path()).toString())
                    .toList())
        .containsExactly(
            List.of("tags.csv"), List.of("day-1/part/notes.csv"), List.of("day-2/notes.csv"));
  }

  @Test
  void loadsEqualFilesOfASiblingDirectory() throws IOException {
    selectDirectory("first");
    writeFiles(0, 2);
    commitDirectory(null);
    directory = Files.createDirectory(directory.resolveSibling("next-day"));
    writeFiles(0, 2);

    assertThat(commitDirectory(DuplicateAction.SKIP)).hasSize(2);
  }

  @Test
  void recognizesAnIdWithoutAPath() throws IOException {
    selectDirectory("first");
    writeFiles(0, 1);
    String hash =
        Hashing.sha256()
            .newHasher()
            .putInt(1)
            .putLong(6)
            .putString("note\n0", UTF_8)
            .hash()
            .toString();
    versionsByBatchId.put("day@" + hash.substring(0, 24), 1L);

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("as batch day@");
    assertThat(commitDirectory(DuplicateAction.SKIP)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"day-1/late.csv, ''", "day-1/late.csv, day-1", "day-1/0.csv, ''", "day-0/0.csv, ''"})
  void stopsAnUpsertThatPrecedesACommittedDirectory(String changedPath, String argument)
      throws IOException {
    writeNote("day-1/0.csv", "first");
    writeNote("day-2/0.csv", "second");
    upsertDirectories("");
    writeNote(changedPath, "x");

    assertThatThrownBy(() -> upsertDirectories(argument)).hasMessageContaining("rows of day-2");
  }

  @ParameterizedTest
  @EnumSource(DuplicateAction.class)
  void repeatsADirectoryAfterACorrectionOnlyIfItWasUpsertedWholeSince(DuplicateAction action)
      throws IOException {
    writeNote("corrections/0.csv", "first");
    writeNote("day-1/0.csv", "the largest file");
    upsertDirectories("");
    writeNote("corrections/0.csv", "second");
    upsertDirectories("corrections");
    writeNote("day-1/1.csv", "x");
    commitDirectories("", action, true);
    writeNote("day-1/2.csv", "y");

    if (action == DuplicateAction.LOAD) {
      assertThat(upsertDirectories("")).isEqualTo(3);
    } else {
      assertThatThrownBy(() -> upsertDirectories("")).hasMessageContaining("rows of corrections");
    }
  }

  @Test
  void upsertsChangedDirectoriesIfNoLaterOneIsSkipped() throws IOException {
    writeNote("day-1/0.csv", "first");
    writeNote("day-2/0.csv", "second");
    upsertDirectories("");
    writeNote("day-1/late.csv", "x");
    writeNote("day-2/0.csv", "y");

    assertThat(upsertDirectories("")).isEqualTo(3);
    assertThat(upsertDirectories("")).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"site=shop.md", "sales.sql", "_sales-area=ro", "_sales%20area=a"})
  void loadsADirectoryThatIsNamedLikeAnAuxiliaryFile(String name) throws IOException {
    writeNote(name + "/0.csv", "x");
    writeNote(name + "/README.md", "y");

    assertThat(upsertDirectories("")).isOne();
  }

  private void writeNote(String path, String note) throws IOException {
    Path file = rootDirectory.resolve(path);
    Files.createDirectories(file.getParent());
    Files.writeString(file, "note\n" + note);
  }

  private int upsertDirectories(String path) throws IOException {
    return commitDirectories(path, null, true);
  }

  /** Records the planned batches as committed, and returns the number of their files. */
  private int commitDirectories(String path, @Nullable DuplicateAction action, boolean upsert)
      throws IOException {
    List<BatchFiles> batches =
        BatchFiles.resolveArguments(List.of("notes=" + rootDirectory.resolve(path)), null);
    ResumePlanner planner =
        new ResumePlanner(
            createCatalog(Map.copyOf(versionsByBatchId)),
            batches,
            action,
            upsert,
            _ -> new PathValues(List.of(), List.of(), List.of()),
            ResumePlannerTest::hashRows);
    int fileCount = 0;
    for (BatchFiles batch : batches) {
      ResumePlanner.Plan plan = planner.planBatch(batch);
      versionsByBatchId.putIfAbsent(plan.batchId(), versionsByBatchId.size() + 1L);
      fileCount += plan.remainingFiles().files().size();
    }
    return fileCount;
  }

  @Test
  void recognizesAnIdThatRecordsNoPartitionValues() throws IOException {
    writeFiles(0, 1);
    commitDirectory(null);

    assertThat(commitDirectory(null, "2024")).isEmpty();
    writeFiles(1, 2);
    assertThat(commitDirectory(DuplicateAction.SKIP, "2024")).containsExactly("1.csv");
  }

  @Test
  void stopsAtALoadedDirectoryWithOtherPartitionValues() throws IOException {
    writeFiles(0, 1);
    commitDirectory(null, "east");

    assertThatThrownBy(() -> commitDirectory(null, "west"))
        .hasMessageContaining("partition values");
    assertThat(commitDirectory(DuplicateAction.SKIP, "west")).isEmpty();
    assertThatThrownBy(() -> commitDirectory(DuplicateAction.LOAD, "west"))
        .hasMessageContaining("partition values");
  }

  @Test
  void stopsAtAddedFilesAfterATableWasRecreated() throws IOException {
    Files.writeString(directory.resolve("notes.csv"), "note\nx\n");
    Files.writeString(directory.resolve("tags.csv"), "note\ny\n");
    versionsByBatchId.put(planTwoTables(2).batchId(), 1L);
    Files.writeString(directory.resolve("notes.2.csv"), "note\nz\n");

    assertThatThrownBy(() -> planTwoTables(3)).hasMessageContaining("unknown which");
  }

  @Test
  void findsAddedFilesAfterEachMove() throws IOException {
    selectDirectory("first");
    writeFiles(0, 2);
    commitDirectory(null);
    moveDirectory("second");
    writeFiles(2, 4);
    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("2 of its 4 files");
    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("2.csv", "3.csv");
    moveDirectory("first");
    writeFiles(4, 5);

    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("4.csv");
  }

  @Test
  void stopsAtAMovedDirectoryWithTooManyFilesToSearch() throws IOException {
    selectDirectory("first");
    writeFiles(20, 40);
    commitDirectory(null);
    selectDirectory("second");
    writeFiles(10, 50);

    assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
        .hasMessageContaining("unknown which");
  }

  @Test
  void loadsOtherFilesUnderALoadedName() throws IOException {
    selectDirectory("first");
    writeFiles(0, 30);
    commitDirectory(null);
    moveDirectory("archive");

    selectDirectory("first");
    writeFiles(30, 60);
    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("has changed");
    assertThat(commitDirectory(DuplicateAction.LOAD)).hasSize(30);
    selectDirectory("second");
    writeFiles(60, 90);
    assertThat(commitDirectory(null)).hasSize(30);
  }

  @Test
  void stopsAtAMovedDirectoryWhoseTableGainedAPartitionColumn() throws IOException {
    selectDirectory("first");
    writeFiles(0, 1);
    commitDirectory(null, "east");
    moveDirectory("second");

    assertThatThrownBy(() -> commitDirectory(null, "2024", "east"))
        .hasMessageContaining("partition values");
    assertThat(commitDirectory(DuplicateAction.SKIP, "2024", "east")).isEmpty();
    writeFiles(1, 2);
    assertThat(commitDirectory(DuplicateAction.SKIP, "2024", "east")).containsExactly("1.csv");
  }

  @Test
  void loadsAllFilesOfAnotherPartition() throws IOException {
    selectDirectory("first");
    writeFiles(0, 1);
    commitDirectory(null, "east");
    selectDirectory("second");
    writeFiles(0, 2);

    assertThat(commitDirectory(null, "west")).containsExactly("0.csv", "1.csv");
  }

  @Test
  void recognizesAnIdWithoutAnAnchor() throws IOException {
    selectDirectory("first");
    writeFiles(0, 1);
    commitDirectory(null);
    String batchId = versionsByBatchId.keySet().iterator().next();
    versionsByBatchId.put(batchId.replaceFirst("@\\w+-", "@"), versionsByBatchId.remove(batchId));

    assertThat(commitDirectory(null)).isEmpty();
    moveDirectory("second");
    writeFiles(1, 2);
    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("1.csv");
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void stopsIfTheLargestFileRemainsBesideAChangedOne(boolean isMoved, boolean isDeleted)
      throws IOException {
    selectDirectory("first");
    writeFiles(9, 11);
    commitDirectory(null);
    if (isMoved) {
      moveDirectory("second");
    }
    Files.writeString(directory.resolve("9.csv"), "note\n9\nappended");
    if (isDeleted) {
      Files.delete(directory.resolve("9.csv"));
    }

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("unknown which");
    assertThat(commitDirectory(DuplicateAction.LOAD)).contains("10.csv");
  }

  @Test
  void findsAddedFilesOfAMovedDirectoryWhosePathIsReused() throws IOException {
    selectDirectory("current");
    writeFiles(0, 1);
    commitDirectory(null);
    moveDirectory("archive");
    writeFiles(1, 2);
    selectDirectory("current");
    writeFiles(2, 3);
    List<BatchFiles> batches = BatchFiles.resolveArguments(List.of("notes=" + rootDirectory), null);
    ResumePlanner planner =
        new ResumePlanner(
            createCatalog(versionsByBatchId),
            batches,
            DuplicateAction.SKIP,
            false,
            _ -> new PathValues(List.of(), List.of(), List.of()),
            ResumePlannerTest::hashRows);

    assertThatThrownBy(() -> planner.planBatch(batches.getLast()))
        .hasMessageContaining("has changed");
    assertThat(planner.planBatch(batches.getFirst()).remainingFiles().files())
        .map(file -> file.path().getFileName().toString())
        .containsExactly("1.csv");
  }

  private void selectDirectory(String parentName) throws IOException {
    directory = Files.createDirectories(rootDirectory.resolve(parentName).resolve("day"));
  }

  private void moveDirectory(String parentName) throws IOException {
    directory = Files.move(directory.getParent(), rootDirectory.resolve(parentName)).resolve("day");
  }

  private ResumePlanner.Plan planTwoTables(int tagsTableId) throws IOException {
    List<Column> columns = List.of(new Column("note", DataType.TEXT, true));
    TargetCatalog catalog =
        new TargetCatalog(
            Map.of(
                "notes", TargetCatalog.createTable(1, RelationName.createPublic("notes"), columns),
                "tags",
                    TargetCatalog.createTable(
                        tagsTableId, RelationName.createPublic("tags"), columns)),
            versionsByBatchId);
    List<BatchFiles> batches = BatchFiles.resolveArguments(List.of(directory.toString()), null);
    return new ResumePlanner(
            catalog,
            batches,
            null,
            false,
            _ -> new PathValues(List.of(), List.of(), List.of()),
            ResumePlannerTest::hashRows)
        .planBatch(batches.getFirst());
  }

  /**
   * Writes the files {@code INDEX.csv}. Those after the first two have the oldest modification
   * time.
   */
  private void writeFiles(int startIndex, int endIndex) throws IOException {
    for (int index = startIndex; index < endIndex; index++) {
      Path file = Files.writeString(directory.resolve(index + ".csv"), "note\n" + index);
      Files.setLastModifiedTime(file, FileTime.fromMillis(index < 2 ? 2000 : 1000));
    }
  }

  /** Records the planned batch as committed, and returns the names of its files. */
  private List<String> commitDirectory(@Nullable DuplicateAction action, String... pathValues)
      throws IOException {
    List<BatchFiles> batches = BatchFiles.resolveArguments(List.of("notes=" + directory), null);
    ResumePlanner.Plan plan =
        new ResumePlanner(
                createCatalog(versionsByBatchId),
                batches,
                action,
                false,
                _ -> new PathValues(List.of(pathValues), List.of(pathValues), List.of(pathValues)),
                ResumePlannerTest::hashRows)
            .planBatch(batches.getFirst());
    versionsByBatchId.putIfAbsent(plan.batchId(), versionsByBatchId.size() + 1L);
    return plan.remainingFiles().files().stream()
        .map(file -> file.path().getFileName().toString())
        .toList();
  }

  private static List<String> hashRows(BatchFiles.TableFile file) {
    try {
      return Files.readAllLines(file.path()).stream()
          .skip(1)
          .map(line -> RowSample.hashRow(1, List.of(line)))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private BatchFiles writeBatch(String parentName) throws IOException {
    Path path = Files.createDirectories(directory.resolve(parentName).resolve("day"));
    Files.writeString(path.resolve("notes.csv"), "note\nx\n");
    return BatchFiles.resolveArguments(List.of(path.toString()), null).getFirst();
  }

  private static ResumePlanner createPlanner(BatchFiles batch) {
    return createPlanner(batch, null);
  }

  private static ResumePlanner createPlanner(BatchFiles batch, @Nullable DuplicateAction action) {
    return new ResumePlanner(
        createCatalog(Map.of()),
        List.of(batch),
        action,
        false,
        _ -> new PathValues(List.of(), List.of(), List.of()),
        ResumePlannerTest::hashRows);
  }

  private static TargetCatalog createCatalog(Map<String, Long> committedVersions) {
    List<Column> columns = List.of(new Column("note", DataType.TEXT, true));
    return new TargetCatalog(
        Map.of("notes", TargetCatalog.createTable(1, RelationName.createPublic("notes"), columns)),
        committedVersions);
  }
}
