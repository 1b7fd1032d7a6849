package dev.cohash.storage.file;

import java.lang.foreign.MemorySegment;
import java.util.function.Consumer;

/**
 * Writes one {@link DataFile}, and deletes it on close unless it was kept.
 *
 * <pre>
 * data file = header extent*
 * </pre>
 */
public final class DataFileWriter implements AutoCloseable {
  private final Disk disk;
  private final DataFile file;
  private final ByteOutput output;
  private boolean isKept;

  public DataFileWriter(Disk disk, DataFile file) {
    this.disk = disk;
    this.file = file;
    this.output = disk.createFile(file.getPath());
  }

  /** Returns the extent that {@code writer} writes; it is readable after {@link #finishFile}. */
  public Extent writeExtent(Consumer<ByteOutput> writer) {
    if (output.getPosition() == 0) {
      FileFormat.DATA.writeHeader(output);
    }
    long offset = output.getPosition();
    writer.accept(output);
    return new Extent(file, offset, output.getPosition() - offset);
  }

  /** Returns an extent that holds one frame with the content that {@code writer} writes. */
  public Extent writeFrame(Consumer<ByteOutput> writer) {
    return writeExtent(
        extent -> {
          extent.beginChecksum();
          writer.accept(extent);
          extent.finishFrame(FrameKind.ATTRIBUTE);
        });
  }

  /** Appends bytes of a file that was written elsewhere, header included. */
  public void appendBytes(MemorySegment bytes) {
    output.writeMemory(bytes);
  }

  public DataFile getFile() {
    return file;
  }

  public long getByteCount() {
    return output.getPosition();
  }

  /** Makes the bytes so far durable, so that a later sync of the file is short. */
  public void syncFile() {
    output.flushBuffer();
    disk.syncPath(file.getPath());
  }

  /** Makes the extents readable, but not yet durable. */
  public DataFile finishFile() {
    output.flushBuffer();
    file.mapFile();
    return file;
  }

  public void keepFile() {
    isKept = true;
  }

  @Override
  public void close() {
    output.close();
    if (!isKept) {
      disk.deleteGarbage(file.getPath());
    }
  }
}
