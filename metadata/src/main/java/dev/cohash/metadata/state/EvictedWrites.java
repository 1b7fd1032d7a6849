package dev.cohash.metadata.state;

import dev.cohash.metadata.commit.TableWrite;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The union of the writes to a table after a load version that {@link CommitHistory} has evicted.
 * It is kept for an open batch of this coordinator, so no command's outcome may depend on it.
 */
final class EvictedWrites {
  private final int tableId;
  private final long afterVersion;
  private @Nullable TableWrite union;

  EvictedWrites(int tableId, long afterVersion) {
    this.tableId = tableId;
    this.afterVersion = afterVersion;
  }

  long getAfterVersion() {
    return afterVersion;
  }

  boolean coversWrites(int otherTableId, long otherAfterVersion) {
    return tableId == otherTableId && afterVersion <= otherAfterVersion;
  }

  void addWrites(long loadVersion, List<TableWrite> writes) {
    for (TableWrite write : writes) {
      if (write.tableId() == tableId && loadVersion > afterVersion) {
        union = union == null ? write : union.computeUnion(write);
      }
    }
  }

  Stream<TableWrite> streamWrites() {
    return Stream.ofNullable(union);
  }
}
