package dev.cohash.rpc;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.util.List;

/** Classifies the failures of the requests that writes and exchanges send to nodes. */
public final class NodeErrors {
  public static final String DROPPED_TABLE_CAUSE = "a table was dropped during the load";

  private static final List<String> NODE_FAILURE_CLASSES =
      List.of("08", "53", "55", "57", "58", "XX001");

  private NodeErrors() {}

  /** Returns whether a node or its connection has failed, so that another replica may succeed. */
  public static boolean isNodeFailure(Throwable failure) {
    return failure instanceof SqlException error
        && NODE_FAILURE_CLASSES.stream().anyMatch(error.getSqlState().getCode()::startsWith);
  }

  /** Returns whether a concurrent transaction has dropped a table that the request reads. */
  public static boolean isTableDropped(Throwable failure) {
    return failure instanceof SqlException error && error.getSqlState() == SqlState.UNDEFINED_TABLE;
  }
}
