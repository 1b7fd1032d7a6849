package dev.cohash.storage;

import dev.cohash.storage.file.Disk;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A disk that skips syncs, can run out of space, and reports each operation before it happens. */
final class TestDisk extends Disk {
  private long freeByteCount = Long.MAX_VALUE;
  private Consumer<Path> syncListener = _ -> {};
  private long reportedFreeByteCount = Long.MAX_VALUE;
  private boolean failsDeletions;

  void setFreeByteCount(long freeByteCount) {
    this.freeByteCount = freeByteCount;
  }

  /** Sets what {@link #measureFreeBytes} returns, without limiting the writes. */
  void setReportedFreeByteCount(long reportedFreeByteCount) {
    this.reportedFreeByteCount = reportedFreeByteCount;
  }

  void setFailsDeletions(boolean failsDeletions) {
    this.failsDeletions = failsDeletions;
  }

  void setSyncListener(Consumer<Path> syncListener) {
    this.syncListener = syncListener;
  }

  @Override
  public long measureFreeBytes(Path file) {
    return reportedFreeByteCount;
  }

  @Override
  protected OutputStream openStream(Path file) throws IOException {
    return new FilterOutputStream(super.openStream(file)) {
      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        int writtenCount = (int) Math.min(length, freeByteCount);
        out.write(bytes, offset, writtenCount);
        freeByteCount -= writtenCount;
        if (writtenCount < length) {
          throw new IOException("No space left on device");
        }
      }
    };
  }

  @Override
  public void syncPath(Path path) {
    syncListener.accept(path);
  }

  @Override
  public void deleteFile(Path file) {
    if (failsDeletions && Files.exists(file)) {
      throw translateException(file, new IOException("Input/output error"));
    }
    super.deleteFile(file);
  }
}
