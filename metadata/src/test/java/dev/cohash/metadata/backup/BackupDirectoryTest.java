package dev.cohash.metadata.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.rpc.backup.BackupIndex;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupDirectoryTest {
  @TempDir Path path;

  @Test
  void selectsTheOverlappingBackupThatBeganLastDespiteItsSlowClock() throws IOException {
    BackupDirectory directory = new BackupDirectory(path);
    Instant firstTime = directory.reserveTime(Instant.parse("2031-01-01T00:00:00Z"));
    Instant secondTime = directory.reserveTime(Instant.parse("2030-01-01T00:00:00Z"));

    Path secondFile = writeBackup(directory, secondTime);
    Path firstFile = writeBackup(directory, firstTime);

    assertThat(directory.findLatestIndexFile()).contains(secondFile);
    assertThat(firstFile).exists();
    assertThat(path).isDirectoryNotContaining("glob:**.running");
  }

  private static Path writeBackup(BackupDirectory directory, Instant time) throws IOException {
    Path indexFile =
        directory.writeBackup(
            new BackupName(1, time),
            new BackupIndex(7, 1, Map.of()),
            new BackupDirectory.Metadata(4, new byte[0]));
    directory.releaseTime(time);
    return indexFile;
  }
}
