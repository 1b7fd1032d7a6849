package dev.cohash.metadata.raft;

import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommitCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;

/**
 * Releases of format version 2 refused some backups after their entry had committed, depending on a
 * random seed of the decoder. A replay must repeat that outcome, or the later entries would apply
 * to other tables. Only those entries record it.
 */
final class RefusedRestores {
  static final int LAST_AFFECTED_FORMAT_VERSION = 2;

  private RefusedRestores() {}

  /**
   * Returns whether later entries show that {@code restore}, which is at {@code logIndex}, was
   * refused. The first later batch has the load version of the restore that succeeded. Without one,
   * a further restore shows the refusal, unless it had already begun.
   */
  static boolean wasRefused(
      RaftLog log, long logIndex, Command.RestoreBackup restore, LongSupplier backupVersion)
      throws RaftLogIOException {
    boolean hasLaterBegin = false;
    boolean hasOtherRestore = false;
    boolean hasRepeatedRestore = false;
    List<Command.UploadChunk> chunks = new ArrayList<>();
    for (long index = logIndex + 1; index < log.getNextIndex(); index++) {
      LogEntryProto proto = log.get(index);
      if (proto == null || !proto.hasStateMachineLogEntry()) {
        continue;
      }
      LogEntry later =
          LogEntry.decodeEntry(proto.getStateMachineLogEntry().getLogData().toByteArray());
      if (later.formatVersion() > LAST_AFFECTED_FORMAT_VERSION
          || (later.command() instanceof Command.EndRestore && !hasOtherRestore)) {
        break;
      }
      switch (later.command()) {
        case Command.BeginBatch _ -> hasLaterBegin = true;
        case Command.RestoreBackup other
            when other.lastChunk().stagingId() != restore.lastChunk().stagingId() -> {
          hasOtherRestore = true;
          hasRepeatedRestore |= hasLaterBegin;
        }
        case Command.CommitBatch commit -> {
          long loadVersion = CommitCodec.readCheckedVersion(chunks, commit.lastChunk());
          return loadVersion < backupVersion.getAsLong()
              || (hasOtherRestore && loadVersion > backupVersion.getAsLong());
        }
        case Command.UploadChunk chunk -> chunks.add(chunk);
        default -> {}
      }
    }
    return hasRepeatedRestore;
  }
}
