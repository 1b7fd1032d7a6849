package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CopyDetectorTest {
  @TempDir Path root;
  private Path marker;
  private Path segment;

  @BeforeEach
  void createVerifiedDirectory() throws IOException {
    marker = Files.createFile(root.resolve(RecoveryGuard.CAUGHT_UP_MARKER));
    segment = Files.createDirectory(root.resolve("current")).resolve("log_inprogress_0");
    appendEntry();
    CopyDetector detector = new CopyDetector(root);
    assertThat(detector.isOriginal()).isFalse();
    detector.recordVerification();
  }

  @Test
  void restartIsOriginal() throws IOException {
    appendEntry();

    assertThat(new CopyDetector(root).isOriginal()).isTrue();
    assertThat(new CopyDetector(root).isOriginal()).isTrue();
    assertThat(new CopyDetector(root).isNewOrCopied()).isFalse();
  }

  @Test
  void earlierFormatIsACopyOnlyIfItsOpenSegmentIsReplaced() throws IOException {
    Files.delete(root.resolve("verified"));

    assertThat(new CopyDetector(root).isOriginal()).isFalse();
    assertThat(new CopyDetector(root).isNewOrCopied()).isFalse();

    Files.setLastModifiedTime(segment, FileTime.fromMillis(0));
    assertThat(new CopyDetector(root).isNewOrCopied()).isTrue();
    appendEntry();
    assertThat(new CopyDetector(root).isNewOrCopied()).isTrue();
  }

  @Test
  void newDirectoryStaysDetectedAfterCatchingUp(@TempDir Path dataDirectory) throws IOException {
    Path groupDirectory = dataDirectory.resolve("group");
    CopyDetector detector = new CopyDetector(groupDirectory);
    Files.createDirectories(groupDirectory.resolve("current"));
    detector.recordDetection();
    Files.createFile(groupDirectory.resolve(RecoveryGuard.CAUGHT_UP_MARKER));

    assertThat(new CopyDetector(groupDirectory).isNewOrCopied()).isTrue();
  }

  @Test
  void copyWithPreservedAttributesIsOriginalOnlyAfterItsVerification() throws IOException {
    Object changeTime = Files.getAttribute(marker, "unix:ctime");
    // The file system's clock advances in steps.
    do {
      Path copy = Files.copy(marker, root.resolve("copy"), StandardCopyOption.COPY_ATTRIBUTES);
      Files.move(copy, marker, StandardCopyOption.REPLACE_EXISTING);
    } while (Files.getAttribute(marker, "unix:ctime").equals(changeTime));

    CopyDetector detector = new CopyDetector(root);
    assertThat(detector.isOriginal()).isFalse();
    detector.recordVerification();
    assertThat(new CopyDetector(root).isOriginal()).isTrue();
  }

  @Test
  void restoreOfOnlyTheOpenSegmentStaysDetectedAfterFurtherEntries() throws IOException {
    Files.setLastModifiedTime(segment, FileTime.fromMillis(0));

    assertThat(new CopyDetector(root).isOriginal()).isFalse();
    appendEntry();
    assertThat(new CopyDetector(root).isOriginal()).isFalse();
  }

  @Test
  void directoryStaysOriginalDuringAndAfterTheRepairOfItsTermFile() throws IOException {
    Files.delete(segment);
    Files.createFile(segment.resolveSibling("raft-meta"));

    new RaftDirectory(root).recoverFiles();

    assertThat(new CopyDetector(root).isOriginal()).isTrue();
    RecoveryGuard guard = new RecoveryGuard(root, 3);
    assertThat(guard.acceptStatuses(List.of())).isFalse();

    LogStatus status = new LogStatus(1, LogPosition.NONE, LogPosition.NONE, 0, true, false);
    assertThat(guard.acceptStatuses(List.of(status, status))).isTrue();
    guard.updateStatus(1, LogPosition.NONE, LogPosition.NONE, 0);

    assertThat(new CopyDetector(root).isOriginal()).isTrue();
    assertThat(new RecoveryGuard(root, 3).acceptStatuses(List.of())).isTrue();
  }

  private void appendEntry() throws IOException {
    Files.write(segment, new byte[1], StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
