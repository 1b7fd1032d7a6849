package dev.cohash.metadata.raft;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Detects that a coordinator's directory may be a copy of its files, by their change times, which
 * no copying program can preserve. It cannot detect a snapshot of the whole file system.
 * Thread-safe.
 */
final class CopyDetector {
  /**
   * Has the change time of the caught-up marker, as of the log's last verification. It is empty
   * until a new or copied directory is verified, and absent in formats 1 and 2.
   */
  private static final String VERIFICATION_FILE = "verified";

  /** A write sets a file's change time and modification time together. */
  private static final Duration MAX_CHANGE_TIME_LAG = Duration.ofSeconds(1);

  private final Path verificationFile;
  private final Path caughtUpMarker;
  private final boolean isOriginal;
  private final boolean isNewOrCopied;
  private final AtomicBoolean isVerificationRecorded = new AtomicBoolean();

  /** {@code root} is the directory of the Raft group, which this process has not written yet. */
  CopyDetector(Path root) throws IOException {
    verificationFile = root.resolve(VERIFICATION_FILE);
    caughtUpMarker = root.resolve(RecoveryGuard.CAUGHT_UP_MARKER);
    boolean hasEarlierFormat = Files.exists(caughtUpMarker) && !Files.exists(verificationFile);
    isNewOrCopied =
        isOpenSegmentReplaced(root.resolve("current"))
            || !(hasEarlierFormat || hasMatchingChangeTime());
    isOriginal = !isNewOrCopied && !hasEarlierFormat;
    // The next write to the open segment would remove the evidence.
    recordDetection();
  }

  /** Returns false for a directory of an earlier format whose open segment is not replaced. */
  boolean isNewOrCopied() {
    return isNewOrCopied;
  }

  /**
   * Makes {@link #isNewOrCopied} persist until {@link #recordVerification}. Call it again once
   * Ratis has created a new directory, before the log receives entries.
   */
  void recordDetection() {
    if (!isNewOrCopied || !Files.isDirectory(verificationFile.resolveSibling(""))) {
      return;
    }
    try {
      Files.write(verificationFile, new byte[0], CREATE, TRUNCATE_EXISTING, SYNC);
    } catch (IOException exception) {
      logWriteFailure(exception);
    }
  }

  /** Returns whether this process started on the files in which the log was last verified. */
  boolean isOriginal() {
    return isOriginal;
  }

  /** Records that the log lacks no acknowledged command, so that the next start is original. */
  void recordVerification() {
    if (isVerificationRecorded.get()
        || !Files.exists(caughtUpMarker)
        || isVerificationRecorded.getAndSet(true)) {
      return;
    }
    try {
      if (!hasMatchingChangeTime()) {
        Files.write(verificationFile, encodeChangeTime(), CREATE, TRUNCATE_EXISTING, SYNC);
      }
    } catch (IOException exception) {
      logWriteFailure(exception);
    }
  }

  private void logWriteFailure(IOException exception) {
    LoggerFactory.getLogger(CopyDetector.class)
        .warn("Cannot write {}: {}", verificationFile, exception.toString());
  }

  private boolean hasMatchingChangeTime() throws IOException {
    return Files.exists(verificationFile)
        && Files.exists(caughtUpMarker)
        && Arrays.equals(Files.readAllBytes(verificationFile), encodeChangeTime());
  }

  private byte[] encodeChangeTime() throws IOException {
    return readChangeTime(caughtUpMarker).toString().getBytes(StandardCharsets.US_ASCII);
  }

  /** A restore that replaces only the differing files sets their modification times back. */
  private static boolean isOpenSegmentReplaced(Path logDirectory) throws IOException {
    if (!Files.isDirectory(logDirectory)) {
      return true;
    }
    try (DirectoryStream<Path> segments =
        Files.newDirectoryStream(logDirectory, "log_inprogress_*")) {
      for (Path segment : segments) {
        Instant modificationTime = Files.getLastModifiedTime(segment).toInstant();
        if (readChangeTime(segment).isAfter(modificationTime.plus(MAX_CHANGE_TIME_LAG))) {
          return true;
        }
      }
    }
    return false;
  }

  private static Instant readChangeTime(Path file) throws IOException {
    return ((FileTime) Files.getAttribute(file, "unix:ctime")).toInstant();
  }
}
