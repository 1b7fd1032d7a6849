package dev.cohash.storage.file;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;

/** Stored or received bytes fail a checksum or a structural check. */
public final class CorruptDataException extends SqlException {
  public CorruptDataException(Object source, String problem) {
    super(SqlState.DATA_CORRUPTED, source + " is corrupt: " + problem);
  }
}
