package dev.cohash.cli.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.type.DataType;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ResumePlannerTest {
  @TempDir Path directory;

  @Test
  void reportsTheLaterOfTwoConcurrentDuplicates() throws IOException {
    BatchFiles first = writeBatch("first");
    BatchFiles second = writeBatch("second");
    ResumePlanner firstPlanner = createPlanner(first);
    ResumePlanner secondPlanner = createPlanner(second);
    String firstId = firstPlanner.planBatch(first).batchId();
    String secondId = secondPlanner.planBatch(second).batchId();
    TargetCatalog catalog = createCatalog(Map.of(firstId, 1L, secondId, 2L));

    assertThat(firstPlanner.describeConcurrentDuplicates(catalog)).isEmpty();
    assertThat(secondPlanner.describeConcurrentDuplicates(catalog))
        .singleElement()
        .asString()
        .contains(firstId);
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
        Map.of("notes", TargetCatalog.createTable(1, "notes", columns)), committedVersions);
  }
}
