package dev.cohash.rpc.backup;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;
import java.util.Map;

/**
 * Fails with XX001 if a purge has erased a column of the catalog from a replica, as it could from a
 * backup of format 4.
 *
 * @param columnDescriptions by table id and column index, for each column that is not dropped
 */
public record CheckErasedColumns(Map<Integer, Map<Integer, String>> columnDescriptions)
    implements Request<Acknowledgement> {}
