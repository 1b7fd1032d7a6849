package dev.cohash.metadata.raft;

import dev.cohash.common.codec.Cbor;
import dev.cohash.common.codec.StorageFormat;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.StateLimits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The content of an entry of the Raft log, which is stored in CBOR.
 *
 * @param limits those of the coordinator that submitted it; null before format version 3
 */
record LogEntry(int formatVersion, Command command, @Nullable StateLimits limits) {
  /**
   * Fails unless the result can be decoded: a committed entry that cannot stops every coordinator,
   * at each start.
   */
  static byte[] encodeCommand(Command command) {
    byte[] bytes =
        Cbor.encodeValue(new LogEntry(StorageFormat.VERSION, command, StateLimits.LOCAL));
    decodeEntry(bytes);
    return bytes;
  }

  StateLimits getLimits() {
    return Objects.requireNonNullElse(limits, StateLimits.NONE);
  }

  /** Fails with 55000 if the entry has a later version. */
  static LogEntry decodeEntry(byte[] bytes) {
    LogEntry entry = Cbor.decodeValue(bytes, LogEntry.class);
    if (entry.formatVersion() > StorageFormat.VERSION) {
      throw new SqlException(
          SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
          "a log entry has format version %d; this release reads versions up to %d"
              .formatted(entry.formatVersion(), StorageFormat.VERSION));
    }
    return entry;
  }
}
