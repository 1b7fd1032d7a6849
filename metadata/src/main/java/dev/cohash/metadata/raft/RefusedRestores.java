package dev.cohash.metadata.raft;

import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommitCodec;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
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
   * Returns the load version that the cluster had after {@code restore}, which is at {@code
   * logIndex}; empty if the restore ended, or if no later entry shows the version.
   */
  static OptionalLong findLaterLoadVersion(
      RaftLog log, long logIndex, Command.RestoreBackup restore) throws RaftLogIOException {
    List<Command.UploadChunk> chunks = new ArrayList<>();
    for (long index = logIndex + 1; index < log.getNextIndex(); index++) {
      LogEntryProto proto = log.get(index);
      if (proto == null || !proto.hasStateMachineLogEntry()) {
        continue;
      }
      LogEntry later =
          LogEntry.decodeEntry(proto.getStateMachineLogEntry().getLogData().toByteArray());
      if (later.formatVersion() > LAST_AFFECTED_FORMAT_VERSION
          || later.command() instanceof Command.EndRestore) {
        break;
      }
      switch (later.command()) {
        // A restore is submitted only to an empty cluster.
        case Command.RestoreBackup other
            when other.lastChunk().stagingId() != restore.lastChunk().stagingId() -> {
          return OptionalLong.of(0);
        }
        case Command.CommitBatch commit -> {
          return OptionalLong.of(CommitCodec.readCheckedVersion(chunks, commit.lastChunk()));
        }
        case Command.UploadChunk chunk -> chunks.add(chunk);
        default -> {}
      }
    }
    return OptionalLong.empty();
  }
}
