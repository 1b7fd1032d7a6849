package dev.cohash.load.routing;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.metadata.commit.KeyRanges;
import dev.cohash.metadata.commit.TableWrite;
import java.util.Map;
import java.util.TreeMap;

/**
 * A client takes the rows that ON CONFLICT DO NOTHING skips to be as durable as those it inserts.
 */
public record SkippedRowCheck(LoadContext context, BatchContents contents) {
  /** Returns once the stored rows with the skipped keys are on two nodes; else fails with 40001. */
  public void confirmCopies() {
    Map<Integer, KeyRanges> keysByTableId = new TreeMap<>();
    for (DeletedKeys.Page page : contents.skippedKeys()) {
      keysByTableId.merge(
          page.table().id(), KeyLocator.coverKeys(page.readKeys()), KeyRanges::computeUnion);
    }
    try {
      keysByTableId.forEach(
          (tableId, keys) ->
              context
                  .metadata()
                  .confirmWrites(
                      new TableWrite(tableId, keys, false),
                      contents.skippedPartitions().get(tableId)));
    } catch (SqlException e) {
      if (e.getSqlState() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        throw e;
      }
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "ON CONFLICT DO NOTHING may have skipped keys of an earlier batch that is not durable yet: "
              + e.getMessage(),
          "Nothing was loaded. Start or decommission the nodes that are down, and send the batch again.",
          e);
    }
  }
}
