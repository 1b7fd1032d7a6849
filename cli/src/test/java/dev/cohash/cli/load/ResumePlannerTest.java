package dev.cohash.cli.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.cli.load.LoadJob.DuplicateAction;
import dev.cohash.coordinator.history.LegacyBatchId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ResumePlannerTest {
  @TempDir Path directory;

  @TempDir Path rootDirectory;
  private final SimulatedLoader loader = new SimulatedLoader();

  @Test
  void stopsAtAMovedDirectoryWhoseRowsAllChanged() throws IOException {
    directory = rootDirectory.resolve("day");
    writeNote("day/0.csv", "a\nb");
    commitDirectory(null);
    for (String name : List.of("corrected", "final")) {
      directory = Files.move(directory, rootDirectory.resolve(name));
      writeNote(name + "/0.csv", name);

      assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("unknown which");
      assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
          .hasMessageContaining("unknown which");
      assertThat(commitDirectory(DuplicateAction.LOAD)).containsExactly("0.csv");
    }
  }

  @Test
  void loadsDirectoriesInTheOrderOfTheirNumbers() throws IOException {
    List<String> names = List.of("batch-0", "batch-001", "batch-2", "batch-03", "batch-10");
    for (String name : names) {
      writeNote(name + "/notes.csv", name);
    }

    assertThat(BatchFiles.resolveArguments(List.of(rootDirectory.toString()), null, false))
        .map(BatchFiles::name)
        .isEqualTo(names);
  }

  @Test
  void takesNoSchemaNameForAPartOfATableName() {
    TargetCatalog catalog = loader.getCatalog();

    assertThat(catalog.getTable("No-tes").id()).isOne();
    assertThatThrownBy(() -> catalog.getTable("no.tes")).hasMessageContaining("does not exist");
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
  void stopsAtAnEditedFile(boolean isRenamed, @Nullable DuplicateAction action) throws IOException {
    writeFiles(9, 11);
    commitDirectory(null);
    Files.writeString(directory.resolve("10.csv"), "note\n10\nappended");
    if (isRenamed) {
      Files.move(directory.resolve("10.csv"), directory.resolve("11.csv"));
    }

    assertThatThrownBy(() -> commitDirectory(action)).hasMessageContaining("has changed");
  }

  @Test
  void findsTheAddedFilesOfARenamedDirectory() throws IOException {
    selectDirectory("first");
    writeFiles(0, 2);
    commitDirectory(null);
    directory = Files.move(directory, rootDirectory.resolve("done"));
    writeFiles(10, 11);

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("another path");
    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("10.csv");
    assertThat(commitDirectory(null)).isEmpty();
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

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("may have rows that");
    assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
        .hasMessageContaining("may have rows that");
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

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("unknown which");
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
    commitDirectory(DuplicateAction.SKIP);
    directory = Files.move(directory, directory.resolveSibling("day"));
    moveDirectory("archive");
    writeFiles(2, 3);
    commitDirectory(DuplicateAction.SKIP);
    assertThat(loader.listRows()).containsExactly("0", "1", "2");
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

  @Test
  void stopsAtTheConcatenatedRowsOfTwoLoadedDirectories() throws IOException {
    writeNote("day-1/0.csv", "a\nb\nc");
    writeNote("day-2/0.csv", "d\ne\nf");
    commitDirectories("", null, false);
    Files.delete(rootDirectory.resolve("day-1/0.csv"));
    Files.delete(rootDirectory.resolve("day-2/0.csv"));
    writeNote("month/0.csv", "a\nb\nc\nd\ne\nf");

    assertThatThrownBy(() -> commitDirectories("", null, false))
        .hasMessageContaining("may have rows that");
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

    assertThat(
            BatchFiles.resolveArguments(List.of(directory.toString()), null, false)
                .getFirst()
                .files())
        .map(file -> file.path().getFileName().toString())
        .containsExactly("notes.a.csv", "notes.v2.csv", "tags.csv");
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

  @ParameterizedTest
  @CsvSource({"day-1/late.csv, ''", "day-1/late.csv, day-1", "day-1/0.csv, ''", "day-0/0.csv, ''"})
  void stopsAnUpsertThatPrecedesACommittedDirectory(String changedPath, String argument)
      throws IOException {
    writeNote("day-1/0.csv", "first");
    writeNote("day-2/0.csv", "second");
    upsertDirectories("");
    writeNote(changedPath, "x");

    assertThatThrownBy(() -> upsertDirectories(argument))
        .hasMessageMatching(".*newer rows of .*day-2.*");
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
      assertThatThrownBy(() -> upsertDirectories(""))
          .hasMessageMatching(".*newer rows of .*corrections.*");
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

  @Test
  void recognizesALoadThatHadNoPartitionValues() throws IOException {
    writeFiles(0, 1);
    commitDirectory(null);

    assertThat(commitDirectory(null, "2024")).isEmpty();
    writeFiles(1, 2);
    assertThat(commitDirectory(DuplicateAction.SKIP, "2024")).containsExactly("1.csv");
  }

  @Test
  void findsAddedFilesAfterEachMove() throws IOException {
    selectDirectory("first");
    writeFiles(0, 2);
    commitDirectory(null);
    moveDirectory("second");
    writeFiles(2, 4);
    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("2 of 4");
    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("2.csv", "3.csv");
    moveDirectory("first");
    writeFiles(4, 5);

    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("4.csv");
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
  void loadsAllFilesOfAnotherPartition() throws IOException {
    selectDirectory("first");
    writeFiles(0, 1);
    commitDirectory(null, "east");
    selectDirectory("second");
    writeFiles(0, 2);

    assertThat(commitDirectory(null, "west")).containsExactly("0.csv", "1.csv");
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

    assertThatThrownBy(() -> commitDirectory(null))
        .hasMessageMatching(".*(unknown which|another path).*");
    assertThat(commitDirectory(DuplicateAction.LOAD)).contains("10.csv");
  }

  @Test
  void upsertsFilesThatChangedBackOnceForEachChange() throws IOException {
    for (String note : List.of("x", "y", "x", "y", "z", "x")) {
      writeNote("export/notes.csv", note);
      assertThat(upsertDirectories("export")).isOne();
      assertThat(upsertDirectories("export")).isZero();
    }
  }

  @Test
  void continuesAfterARemovedFileOnlyWithAnOption() throws IOException {
    writeFiles(0, 21);
    commitDirectory(null);
    Files.delete(directory.resolve("0.csv"));

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("unknown which");
    assertThat(commitDirectory(DuplicateAction.SKIP)).isEmpty();
    assertThat(commitDirectory(DuplicateAction.LOAD)).hasSize(20);
  }

  @Test
  void stopsAtARenamedDirectoryWhateverItsPartitionValues() throws IOException {
    selectDirectory("first");
    writeFiles(0, 2);
    commitDirectory(null, "east");
    directory = Files.move(directory, directory.resolveSibling("done"));

    for (String region : List.of("east", "west")) {
      assertThatThrownBy(() -> commitDirectory(null, region)).hasMessageContaining("another path");
      assertThat(commitDirectory(DuplicateAction.SKIP, region)).isEmpty();
    }
    assertThat(commitDirectory(DuplicateAction.LOAD, "west")).hasSize(2);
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
    for (int index = editsAllFiles ? 100 : 114; index < 115; index++) {
      Files.writeString(directory.resolve(index + ".csv"), "note\n%d\nadded".formatted(index));
    }

    assertThatThrownBy(() -> commitDirectory(DuplicateAction.SKIP))
        .hasMessageContaining("unknown which");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsAFileThatWasMovedFromALaterDirectory(boolean isTargetLoaded) throws IOException {
    directory = Files.createDirectory(rootDirectory.resolve("inbox"));
    writeFiles(9, 39);
    Path archive = Files.createDirectory(rootDirectory.resolve("archive"));
    if (isTargetLoaded) {
      writeNote("archive/old.csv", "old");
    }
    commitDirectories("", null, false);
    Files.move(directory.resolve("9.csv"), archive.resolve("9.csv"));

    assertThatThrownBy(() -> commitDirectories("", null, false))
        .hasMessageContaining("another path");
    assertThat(commitDirectories("", DuplicateAction.SKIP, false)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "all"})
  void skipsTheFilesOfASubdividedDirectory(String path) throws IOException {
    directory = Files.createDirectories(rootDirectory.resolve(path));
    writeFiles(0, 30);
    commitDirectories("", null, false);
    for (int index = 0; index < 30; index++) {
      Path target = Files.createDirectory(rootDirectory.resolve("day-" + index));
      Files.move(directory.resolve(index + ".csv"), target.resolve("notes.csv"));
    }

    assertThatThrownBy(() -> commitDirectories("", null, false))
        .hasMessageContaining("another path");
    assertThat(commitDirectories("", DuplicateAction.SKIP, false)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void omitsASymbolicLinkUnlessItSuppliesAValueOrRepeatsAnUpsert(boolean upsert)
      throws IOException {
    writeNote("day-1/part/notes.csv", "x");
    Path target = rootDirectory.resolve("day-1/part/notes.csv");
    for (String name :
        List.of("notes.csv", "tags.csv", "day-1/notes.csv", "day-2/notes.csv", "y=1/notes.csv")) {
      Files.createDirectories(rootDirectory.resolve(name).getParent());
      Files.createSymbolicLink(rootDirectory.resolve(name), target);
    }
    Files.createSymbolicLink(rootDirectory.resolve("current"), target.getParent());

    assertThat(BatchFiles.resolveArguments(List.of(rootDirectory.toString()), null, upsert))
        .flatMap(BatchFiles::files)
        .map(file -> rootDirectory.relativize(file.path()).toString())
        .containsExactlyElementsOf(
            Stream.of("tags.csv", "day-1/part/notes.csv", "day-2/notes.csv", "y=1/notes.csv")
                .filter(name -> upsert || !name.startsWith("day-2"))
                .toList());
  }

  @Test
  void stopsAtALinkToASiblingThatAnotherCommandLoaded() throws IOException {
    writeNote("day-1/notes.csv", "x");
    commitDirectories("day-1", null, false);
    Files.createSymbolicLink(
        Files.createDirectory(rootDirectory.resolve("latest")).resolve("notes.csv"),
        rootDirectory.resolve("day-1/notes.csv"));

    assertThatThrownBy(() -> commitDirectories("latest", null, false))
        .hasMessageContaining("another path");
  }

  @Test
  void stopsAtALoadedDirectoryWithOtherPartitionValues() throws IOException {
    writeFiles(0, 1);
    commitDirectory(null, "east");

    assertThatThrownBy(() -> commitDirectory(null, "west"))
        .hasMessageContaining("partition values");
    assertThat(commitDirectory(DuplicateAction.SKIP, "west")).isEmpty();
    assertThat(commitDirectory(null, "2024", "east")).isEmpty();
    assertThat(commitDirectory(DuplicateAction.LOAD, "west")).hasSize(1);
  }

  @Test
  void findsTheAddedFilesOfAMovedDirectoryWhoseTableGainedAPartitionColumn() throws IOException {
    selectDirectory("first");
    writeFiles(20, 40);
    commitDirectory(null, "east");
    moveDirectory("second");
    writeFiles(40, 60);

    assertThatThrownBy(() -> commitDirectory(null, "2024", "east"))
        .hasMessageContaining("20 of 40");
    assertThat(commitDirectory(DuplicateAction.SKIP, "2024", "east")).hasSize(20);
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

    assertThatThrownBy(() -> commitDirectories("", DuplicateAction.SKIP, false))
        .hasMessageContaining("has changed");
    assertThat(loader.listRows()).containsExactly("0", "1");
  }

  /** The fingerprints and the anchor are those that the releases gave to this directory. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "day@fa9bfc82e477417bbe629a61_d4175d359ad807e52c9d8b83_%s_1",
        "day@9f44b1c9-fa9bfc82e477417bbe629a61_d4175d359ad807e52c9d8b83_%s_1",
        "7~day@wh00000000/@9f44b1c9-fa9bfc82e477417bbe629a61_d4175d359ad807e52c9d8b83_%s_1"
      })
  void resumesFromALegacyId(String format) throws IOException {
    selectDirectory("first");
    writeFiles(0, 1);
    loader.addLegacyId(
        format.formatted(LegacyBatchId.hashLocation(directory.toRealPath().toUri().toString())));

    assertThat(commitDirectory(null)).isEmpty();
    moveDirectory("second");
    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("another path");
    writeFiles(1, 2);
    assertThat(commitDirectory(DuplicateAction.SKIP)).containsExactly("1.csv");
    assertThat(commitDirectory(null)).isEmpty();
  }

  @Test
  void stopsAtALegacyIdWithoutAPath() throws IOException {
    selectDirectory("first");
    writeFiles(0, 1);
    loader.addLegacyId("day@80df250fe2e27df290f580a9");

    assertThatThrownBy(() -> commitDirectory(null)).hasMessageContaining("another path");
    assertThat(commitDirectory(DuplicateAction.SKIP)).isEmpty();
  }

  private int commitDirectories(String path, @Nullable DuplicateAction action, boolean upsert)
      throws IOException {
    return loader.loadDirectories(rootDirectory.resolve(path), action, upsert).size();
  }

  private List<String> commitDirectory(@Nullable DuplicateAction action, String... pathValues)
      throws IOException {
    return loader.loadDirectories(directory, action, false, pathValues);
  }

  private void selectDirectory(String parentName) throws IOException {
    directory = Files.createDirectories(rootDirectory.resolve(parentName).resolve("day"));
  }

  private void moveDirectory(String parentName) throws IOException {
    directory = Files.move(directory.getParent(), rootDirectory.resolve(parentName)).resolve("day");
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
}
