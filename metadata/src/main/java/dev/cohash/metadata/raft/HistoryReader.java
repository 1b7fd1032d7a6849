package dev.cohash.metadata.raft;

import dev.cohash.metadata.state.LogHistory;
import java.io.IOException;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;

/**
 * Extends a {@link LogHistory} by a range of log entries. Every statement in the cluster needs that
 * of the unapplied ones, and each read takes the log's lock, so it reads only the ends of each
 * term: within one log, the commands of a term have one epoch.
 */
record HistoryReader(EntrySource entries) {
  interface EntrySource {
    LogEntryProto readEntry(long index) throws IOException;
  }

  /** Both indexes are inclusive. */
  LogHistory extendHistory(LogHistory history, long firstIndex, long lastIndex) throws IOException {
    LogHistory extended = history;
    for (long termStartIndex = firstIndex; termStartIndex <= lastIndex; ) {
      long termEndIndex = findTermEnd(termStartIndex, lastIndex);
      extended = appendTerm(extended, termStartIndex, termEndIndex);
      termStartIndex = termEndIndex + 1;
    }
    return extended;
  }

  /** Returns the last index up to {@code lastIndex} that has the term of {@code firstIndex}. */
  private long findTermEnd(long firstIndex, long lastIndex) throws IOException {
    long term = entries.readEntry(firstIndex).getTerm();
    long lowIndex = firstIndex;
    long highIndex = lastIndex;
    // The first probe is the last entry, since nearly every range has one term.
    for (long index = highIndex; lowIndex < highIndex; index = (lowIndex + highIndex + 1) / 2) {
      if (entries.readEntry(index).getTerm() == term) {
        lowIndex = index;
      } else {
        highIndex = index - 1;
      }
    }
    return lowIndex;
  }

  private LogHistory appendTerm(LogHistory history, long firstIndex, long lastIndex)
      throws IOException {
    long firstCommandIndex = firstIndex;
    while (!entries.readEntry(firstCommandIndex).hasStateMachineLogEntry()) {
      if (firstCommandIndex++ == lastIndex) {
        return history;
      }
    }
    long lastCommandIndex = lastIndex;
    while (lastCommandIndex > firstCommandIndex
        && !entries.readEntry(lastCommandIndex).hasStateMachineLogEntry()) {
      lastCommandIndex--;
    }
    return appendCommand(appendCommand(history, firstCommandIndex), lastCommandIndex);
  }

  private LogHistory appendCommand(LogHistory history, long index) throws IOException {
    LogHistory.CommandId command = HistoryGuard.identifyCommand(entries.readEntry(index));
    return command == null ? history : history.appendCommand(command);
  }
}
