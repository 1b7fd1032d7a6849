package dev.cohash.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PageResidencyTest {
  private static final int PAGE_COUNT = 1024;

  /** The pages of a sparse file are not in the page cache until they are read. */
  @Test
  void aPageNeedsAFullVerificationOnceItsChunkIsNotResident(@TempDir Path directory)
      throws IOException {
    Path path = directory.resolve("sparse");
    try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw");
        Arena arena = Arena.ofConfined()) {
      file.setLength((long) PAGE_COUNT * PageChecksums.PAGE_SIZE);
      MemorySegment memory = Disk.mapFile(path, arena);
      PageResidency residency = new PageResidency(true, memory, PAGE_COUNT);
      long startNanos = System.nanoTime();
      residency.loadPages(100, 101, true, startNanos);
      residency.markVerified(100);

      residency.loadPages(100, 100, true, startNanos + Duration.ofSeconds(1).toNanos());
      assertThat(residency.isVerified(100)).isTrue();
      residency.loadPages(100, 100, true, startNanos + Duration.ofSeconds(3).toNanos());
      // A file system with huge pages has read the whole chunk.
      assertThat(residency.isVerified(100))
          .isEqualTo(
              memory
                  .asSlice(96L * PageChecksums.PAGE_SIZE, 32L * PageChecksums.PAGE_SIZE)
                  .isLoaded());
    }
  }
}
