package dev.cohash.storage.file;

/**
 * What a frame holds. Frames nest, so a truncated file can end in an intact frame of another kind;
 * the tag in the checksum rejects it.
 */
public enum FrameKind {
  HEADER(0),
  RUN_DIRECTORY(1),
  /** Statistics, or a deletion set. */
  ATTRIBUTE(2),
  DELTA_INDEX(3),
  MANIFEST(4);

  private final int tag;

  FrameKind(int tag) {
    this.tag = tag;
  }

  int getTag() {
    return tag;
  }
}
