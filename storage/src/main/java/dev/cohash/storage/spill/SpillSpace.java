package dev.cohash.storage.spill;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The spill files of one query on one node. Thread-safe. */
public final class SpillSpace implements AutoCloseable {
  private final SpillStore store;
  private final String roleName;
  private final long roleQuotaBytes;
  private final Set<SpillFile> files = new HashSet<>();
  private boolean isClosed;

  SpillSpace(SpillStore store, String roleName, long roleQuotaBytes) {
    this.store = store;
    this.roleName = roleName;
    this.roleQuotaBytes = roleQuotaBytes;
  }

  /** Returns an empty file, which is closed if this space is. Does no I/O. */
  public SpillFile createFile() {
    SpillFile file = new SpillFile(store, this);
    synchronized (this) {
      if (!isClosed) {
        files.add(file);
        return file;
      }
    }
    file.close();
    return file;
  }

  /** Deletes all files, and waits for their current writes. Later accesses fail with 57014. */
  @Override
  public void close() {
    List<SpillFile> openFiles;
    synchronized (this) {
      isClosed = true;
      openFiles = List.copyOf(files);
    }
    openFiles.forEach(SpillFile::close);
  }

  void reserveBytes(long byteCount) {
    store.reserveBytes(roleName, roleQuotaBytes, byteCount);
  }

  synchronized void removeFile(SpillFile file, long reservedBytes) {
    files.remove(file);
    store.releaseBytes(roleName, reservedBytes);
  }
}
