package dev.cohash.metadata.commit;

import dev.cohash.common.catalog.Catalog;
import java.util.List;

/**
 * Asks the batches that would conflict with {@code tableWrites} to commit later. It is advisory: no
 * commit is refused for it. It ends with the open batch {@code stagingId}, which stages nothing.
 *
 * @param timeoutMillis how long a batch waits for the claim before it ends the claim
 */
public record PriorityClaim(long stagingId, List<TableWrite> tableWrites, long timeoutMillis) {
  public boolean conflictsWith(List<TableWrite> otherWrites, Catalog catalog) {
    return tableWrites.stream()
        .anyMatch(
            claimed ->
                otherWrites.stream()
                    .anyMatch(
                        other ->
                            claimed.overlapsWith(other)
                                || claimed.involvesRemoval(other, catalog)));
  }
}
