package dev.cohash.cli.load;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumePlannerTest {
  @TempDir Path directory;

  @Test
  void stopsAtADuplicateThatAConcurrentCommandCommitted() throws IOException {
    BatchFiles first = writeBatch("first");
    BatchFiles second = writeBatch("second");
    ResumePlanner secondPlanner = createPlanner(second);
    String firstId = createPlanner(first).planBatch(first).batchId();
    String exclusion = requireNonNull(secondPlanner.planBatch(second).exclusion());
    List<String> words = Splitter.on(' ').splitToList(exclusion);

    assertThat(words).hasSize(3).startsWith("0");
    assertThat(firstId).contains(words.get(1)).doesNotContain(words.get(1) + words.get(2));
    assertThat(secondPlanner.planBatch(second).batchId()).contains(words.get(1) + words.get(2));
    assertThatThrownBy(
            () -> secondPlanner.withCommittedVersions(Map.of(firstId, 1L)).planBatch(second))
        .hasMessageContaining("loaded from another path");
  }

  @Test
  void upsertsFilesThatChangedBackOnceForEachChange() throws IOException {
    BatchFiles batch = writeBatch("export");
    Map<String, Long> committedVersions = new HashMap<>();
    for (String note : List.of("x", "y", "x", "y", "z", "x")) {
      Files.writeString(batch.files().getFirst().path(), "note\n" + note + "\n");
      ResumePlanner planner =
          new ResumePlanner(createCatalog(committedVersions), List.of(batch), null, true);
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

  private BatchFiles writeBatch(String parentName) throws IOException {
    Path path = Files.createDirectories(directory.resolve(parentName).resolve("day"));
    Files.writeString(path.resolve("notes.csv"), "note\nx\n");
    return BatchFiles.resolveArguments(List.of(path.toString()), null).getFirst();
  }

  private static ResumePlanner createPlanner(BatchFiles batch) {
    return new ResumePlanner(createCatalog(Map.of()), List.of(batch), null, false);
  }

  private static TargetCatalog createCatalog(Map<String, Long> committedVersions) {
    List<Column> columns = List.of(new Column("note", DataType.TEXT, true));
    return new TargetCatalog(
        Map.of("notes", TargetCatalog.createTable(1, RelationName.createPublic("notes"), columns)),
        committedVersions);
  }
}
