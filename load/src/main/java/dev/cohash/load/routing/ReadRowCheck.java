package dev.cohash.load.routing;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.load.KeyRanges;
import dev.cohash.load.batch.BatchContents;
import dev.cohash.load.batch.DeletedKeys;
import dev.cohash.load.context.LoadContext;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.rpc.Futures;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * A client takes the rows that a write finds, and therefore omits, to be as durable as those that
 * it stores. Methods return once those rows are on two nodes, and otherwise fail with 40001.
 */
public record ReadRowCheck(LoadContext context) {
  /** Confirms the tables that a transaction's queries read, up to {@code loadVersion}. */
  public void confirmTables(Set<Integer> tableIds, long loadVersion) {
    awaitConfirmation(
        context.metadata().getReadConfirmer().confirmTables(Set.copyOf(tableIds), loadVersion));
  }

  /** Confirms the keys that ON CONFLICT DO NOTHING skipped. */
  public void confirmSkippedKeys(BatchContents contents) {
    Map<Integer, KeyRanges> keysByTableId = new TreeMap<>();
    for (DeletedKeys.Page page : contents.skippedKeys()) {
      keysByTableId.merge(
          page.table().id(), KeyRanges.coverKeys(page.readKeys()), KeyRanges::computeUnion);
    }
    keysByTableId.forEach(
        (tableId, keys) ->
            awaitConfirmation(
                context
                    .metadata()
                    .getReadConfirmer()
                    .confirmKeys(
                        new TableWrite(tableId, keys, false),
                        Set.copyOf(contents.skippedPartitions().get(tableId)))));
  }

  private void awaitConfirmation(CompletableFuture<Void> confirmation) {
    context.awaitCompletion(confirmation);
    try {
      Futures.awaitResult(confirmation);
    } catch (SqlException e) {
      if (e.getSqlState() != SqlState.TRANSACTION_RESOLUTION_UNKNOWN) {
        throw e;
      }
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the transaction has read an earlier batch that is not durable yet: " + e.getMessage(),
          "Nothing was loaded. Start or decommission the nodes that are down, and send the batch again.",
          e);
    }
  }
}
