package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.state.LogHistory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.protocol.ClientId;
import org.junit.jupiter.api.Test;

class HistoryReaderTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<LogEntryProto> entries = new ArrayList<>();
  private int readCount;
  private final HistoryReader reader =
      new HistoryReader(
          index -> {
            readCount++;
            return entries.get((int) index);
          });

  @Test
  void equalsTheHistoryOfEveryCommandInEveryRange() throws IOException {
    // The first terms are of an earlier format, whose commands have no epoch.
    for (int term = 1; term <= 20; term++) {
      appendTerm(term, term <= 2 ? ClientId.randomId() : HistoryGuard.createClientId(), term % 7);
    }

    for (int firstIndex = 0; firstIndex < entries.size(); firstIndex++) {
      LogHistory applied = appendEachCommand(firstIndex - 1);
      for (int lastIndex = firstIndex - 1; lastIndex < entries.size(); lastIndex++) {
        assertThat(reader.extendHistory(applied, firstIndex, lastIndex))
            .isEqualTo(appendEachCommand(lastIndex));
      }
    }
  }

  @Test
  void readsFewEntriesOfALongRange() throws IOException {
    appendTerm(1, HistoryGuard.createClientId(), 10_000);
    appendTerm(2, HistoryGuard.createClientId(), 10_000);

    assertThat(reader.extendHistory(LogHistory.EMPTY, 0, entries.size() - 1))
        .isEqualTo(appendEachCommand(entries.size() - 1));
    assertThat(readCount).isLessThan(100);
  }

  /** About half of the entries are commands. */
  private void appendTerm(long term, ClientId clientId, int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      LogEntryProto.Builder entry =
          LogEntryProto.newBuilder().setTerm(term).setIndex(entries.size());
      if (random.nextBoolean()) {
        entry.setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder().setClientId(clientId.toByteString()));
      }
      entries.add(entry.build());
    }
  }

  private LogHistory appendEachCommand(int lastIndex) {
    LogHistory history = LogHistory.EMPTY;
    for (LogEntryProto entry : entries.subList(0, lastIndex + 1)) {
      LogHistory.CommandId command = HistoryGuard.identifyCommand(entry);
      history = command == null ? history : history.appendCommand(command);
    }
    return history;
  }
}
