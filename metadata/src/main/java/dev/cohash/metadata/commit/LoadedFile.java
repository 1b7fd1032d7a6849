package dev.cohash.metadata.commit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.HashCode;
import com.google.common.primitives.ImmutableIntArray;

/**
 * One file in the load history of a table.
 *
 * @param name relative to the location of its {@link FileSet}
 * @param version changes when the file is written: a modification time, or the hash of an ETag
 * @param identity stays when the file is moved, as an inode does; 0 if unknown
 * @param contentHash of the file's bytes
 * @param rowSample the smallest hashes among those of the file's leading rows
 * @param isStored false if the batch only recognized the file, whose rows an earlier batch had
 *     stored from another location
 */
public record LoadedFile(
    String name,
    long byteCount,
    boolean hasRows,
    long version,
    long identity,
    HashCode contentHash,
    ImmutableIntArray rowSample,
    boolean isStored) {
  public static final int CONTENT_HASH_BYTES = 12;
  public static final int MAX_SAMPLE_SIZE = 7;

  public LoadedFile {
    checkArgument(
        contentHash.bits() == Byte.SIZE * CONTENT_HASH_BYTES,
        "contentHash has %s bits",
        contentHash.bits());
    checkArgument(
        rowSample.length() <= MAX_SAMPLE_SIZE, "rowSample has %s hashes", rowSample.length());
  }

  public LoadedFile withStored(boolean stored) {
    return new LoadedFile(
        name, byteCount, hasRows, version, identity, contentHash, rowSample, stored);
  }

  LoadedFile removeRowSample() {
    return new LoadedFile(
        name, byteCount, hasRows, version, identity, contentHash, ImmutableIntArray.of(), isStored);
  }
}
