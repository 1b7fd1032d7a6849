package dev.cohash.storage.file;

import com.google.common.primitives.ImmutableLongArray;

/** Computes the {@link WideChecksum} of each page of a stream while it is written. */
final class PageChecksumBuilder {
  private final WideChecksum checksum = new WideChecksum();
  private final ImmutableLongArray.Builder checksums = ImmutableLongArray.builder();
  private int pageByteCount;

  void addBytes(byte[] bytes, int start, int end) {
    for (int offset = start, length; offset < end; offset += length) {
      length = Math.min(end - offset, PageChecksums.PAGE_SIZE - pageByteCount);
      checksum.update(bytes, offset, length);
      pageByteCount += length;
      if (pageByteCount == PageChecksums.PAGE_SIZE) {
        finishPage();
      }
    }
  }

  ImmutableLongArray build() {
    if (pageByteCount > 0) {
      finishPage();
    }
    return checksums.build();
  }

  private void finishPage() {
    checksums.add(checksum.getValue());
    checksum.reset();
    pageByteCount = 0;
  }
}
