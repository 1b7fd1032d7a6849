package dev.cohash.metadata.commit;

import java.util.List;

/**
 * The files of one directory, or of one prefix in an object store, that a batch loads into a table.
 *
 * @param location the URI of the directory, without symbolic links and with a final slash
 * @param identity of the directory, like {@link LoadedFile#identity}
 * @param version of the directory, like {@link LoadedFile#version}
 * @param partitionHashes for each column value that the path supplies, a hash of its canonical text
 *     in the upper 32 bits, and of its spelling in the lower ones
 */
public record FileSet(
    String location,
    long identity,
    long version,
    List<Long> partitionHashes,
    Scope scope,
    FileList files) {
  /** How {@code files} relate to the other files of the location. */
  public enum Scope {
    /** They are all that the location has for the table. */
    WHOLE,
    /** The location has them beside the files of its earlier loads. */
    ADDED,
    /** The client named them one by one. Their record expires with the id of their batch. */
    NAMED
  }

  public FileSet removeRowSamples() {
    return new FileSet(
        location,
        identity,
        version,
        partitionHashes,
        scope,
        FileList.packFiles(files.unpackFiles().stream().map(LoadedFile::removeRowSample).toList()));
  }

  public boolean isSameDirectory(FileSet other) {
    return location.equals(other.location) || (identity != 0 && identity == other.identity);
  }
}
