package dev.cohash.metadata.raft;

import dev.cohash.common.codec.Cbor;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;

/** The content of an entry of the Raft log, which is stored in CBOR. */
record LogEntry(int formatVersion, Command command) {
  static final int FORMAT_VERSION = 3;

  /**
   * Fails unless the result can be decoded: a committed entry that cannot stops every coordinator,
   * at each start.
   */
  static byte[] encodeCommand(Command command) {
    byte[] bytes = Cbor.encodeValue(new LogEntry(FORMAT_VERSION, command));
    decodeEntry(bytes);
    return bytes;
  }

  /** Fails with 55000 if the entry has a later version. */
  static LogEntry decodeEntry(byte[] bytes) {
    LogEntry entry = Cbor.decodeValue(bytes, LogEntry.class);
    if (entry.formatVersion() > FORMAT_VERSION) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a log entry has format version %d; this release reads versions up to %d"
              .formatted(entry.formatVersion(), FORMAT_VERSION));
    }
    return entry;
  }
}
