package dev.cohash.storage.replica;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.storage.file.DataFile;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The files of this test have the global scope, so no collection unmaps them. */
class DeletedMappingsTest {
  private static final int FILE_COUNT = 3000;

  private final DeletedMappings mappings = new DeletedMappings();

  @BeforeEach
  void addFiles() {
    LongStream.range(0, FILE_COUNT).forEach(id -> mappings.addFile(new DataFile(id, Path.of(""))));
  }

  @Test
  void filesOfRetainedVersionsCauseNoCollection() {
    Set<Long> retainedIds = LongStream.range(0, FILE_COUNT).boxed().collect(Collectors.toSet());

    assertThat(mappings.checkCollection(() -> retainedIds)).isFalse();
    assertThat(mappings.checkCollection(Set::of)).isTrue();
  }

  @Test
  void backsOffWhileAReadKeepsTheFilesMapped() {
    assertThat(IntStream.range(0, 100).filter(_ -> mappings.checkCollection(Set::of)))
        .containsExactly(0, 6, 17, 38, 79);
  }
}
