package dev.cohash.storage.file;

import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/**
 * A CRC-32C in the low 32 bits and a CRC-32 in the high ones. The polynomials have no common
 * factor, so random damage keeps both once in 2^64 times. The JVM has an intrinsic for each.
 */
final class WideChecksum implements Checksum {
  private final CRC32C low = new CRC32C();
  private final CRC32 high = new CRC32();

  @Override
  public void update(int value) {
    low.update(value);
    high.update(value);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    low.update(bytes, offset, length);
    high.update(bytes, offset, length);
  }

  @Override
  public long getValue() {
    return high.getValue() << Integer.SIZE | low.getValue();
  }

  @Override
  public void reset() {
    low.reset();
    high.reset();
  }
}
