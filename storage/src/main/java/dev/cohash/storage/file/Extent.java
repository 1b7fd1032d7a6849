package dev.cohash.storage.file;

import java.lang.foreign.MemorySegment;

/** A byte range that carries its own checksums and can be copied to any offset of any file. */
public record Extent(DataFile file, long offset, long length) {
  public MemorySegment getMemory() {
    if (length > file.getByteCount() - offset) {
      throw new CorruptDataException(
          this, "its %d bytes exceed the file size %d".formatted(length, file.getByteCount()));
    }
    return file.getMemory().asSlice(offset, length);
  }

  /** Verifies and returns the content of an extent that is one frame. */
  public MemorySegment readFrame() {
    return Bytes.readLastFrame(FrameKind.ATTRIBUTE, getMemory(), this);
  }

  @Override
  public String toString() {
    return "the extent at offset %d of %s".formatted(offset, file);
  }
}
