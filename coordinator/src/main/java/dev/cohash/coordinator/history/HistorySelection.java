package dev.cohash.coordinator.history;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Splitter;
import java.util.Set;

/**
 * What a session asks of {@code cohash.loaded_files}.
 *
 * @param tableOids the tables to list; empty for all
 * @param pathKeys the {@link #getPathKey} of each location that the client already knows
 */
public record HistorySelection(Set<Long> tableOids, Set<String> pathKeys) {
  /**
   * Returns the {@code COLUMN=VALUE} directories of {@code location}, which a copy elsewhere
   * shares, or {@code location} if it has none.
   */
  public static String getPathKey(String location) {
    return location.contains("=")
        ? Splitter.on('/')
            .splitToStream(location)
            .filter(name -> name.contains("="))
            .collect(joining("/"))
        : location;
  }

  public boolean hasPath(String location) {
    return pathKeys.contains(getPathKey(location));
  }
}
