package dev.cohash.dispatch.exchange;

import java.util.Arrays;
import java.util.List;

/** The first hop of each range from one cell. Immutable. */
final class RelayTable {
  static final int ABSENT = -1;

  private final int[] relayIndexes;
  private final int[] streamIndexes;

  RelayTable(List<Generation.Route> routes, List<Integer> cell) {
    relayIndexes = new int[routes.getLast().rangeIndex() + 1];
    streamIndexes = new int[relayIndexes.length];
    Arrays.fill(relayIndexes, ABSENT);
    int[] streamCounts = new int[cell.size()];
    for (Generation.Route route : routes) {
      int relayIndex = route.getRelayIndex(cell);
      relayIndexes[route.rangeIndex()] = relayIndex;
      streamIndexes[route.rangeIndex()] = streamCounts[relayIndex]++;
    }
  }

  /**
   * Returns the relay's index in the cell, or {@link #ABSENT} if the generation omits the range.
   */
  int getRelayIndex(int rangeIndex) {
    return rangeIndex < relayIndexes.length ? relayIndexes[rangeIndex] : ABSENT;
  }

  /** Returns the index of the range among the routes of its relay. */
  int getStreamIndex(int rangeIndex) {
    return streamIndexes[rangeIndex];
  }
}
