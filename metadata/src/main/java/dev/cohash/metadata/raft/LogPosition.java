package dev.cohash.metadata.raft;

import java.util.Comparator;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/** The term and index of a log entry, in the order by which Raft compares logs. */
record LogPosition(long term, long index) {
  static final LogPosition NONE = new LogPosition(0, -1);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  static LogPosition fromTermIndex(@Nullable TermIndex position) {
    return position == null ? NONE : new LogPosition(position.getTerm(), position.getIndex());
  }

  static LogPosition selectLater(LogPosition first, LogPosition second) {
    return first.isBefore(second) ? second : first;
  }

  boolean isBefore(LogPosition other) {
    return ORDER.compare(this, other) < 0;
  }
}
