package dev.cohash.coordinator.transaction;

import com.google.common.hash.Hashing;
import dev.cohash.common.type.DataType;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.commit.StatementRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Collects the {@link StatementRecord}s that a transaction commits with its batch id. */
public final class StatementRecorder {
  private static final int MAX_STATEMENT_COUNT = 1_000;

  /** The protocol's limit for one statement. */
  private static final int MAX_PARAMETER_COUNT = 65_535;

  private final MetadataService metadata;
  private final Map<Long, StatementRecord> recordsByHash = new LinkedHashMap<>();
  private int parameterCount;

  StatementRecorder(MetadataService metadata) {
    this.metadata = metadata;
  }

  public static long hashStatement(String sql, List<@Nullable DataType> declaredTypes) {
    return Hashing.murmur3_128()
        .newHasher()
        .putUnencodedChars(sql)
        .putUnencodedChars(declaredTypes.toString())
        .hash()
        .asLong();
  }

  /** Ignores a statement past the limits, which a resend then treats as if it had no record. */
  void addExecution(StatementRecord execution) {
    long hash = execution.statementHash();
    StatementRecord earlier = recordsByHash.get(hash);
    if (earlier != null) {
      boolean hasSameTypes =
          execution.hasFailed() || earlier.parameterTypes().equals(execution.parameterTypes());
      recordsByHash.put(
          hash,
          new StatementRecord(
              hash,
              hasSameTypes ? earlier.parameterTypes() : List.of(),
              earlier.hasFailed() || execution.hasFailed()));
    } else if ((!execution.equals(StatementRecord.createEmpty(hash)) || isChanged(execution))
        && !isFull()
        && parameterCount + execution.parameterTypes().size() <= MAX_PARAMETER_COUNT) {
      recordsByHash.put(hash, execution);
      parameterCount += execution.parameterTypes().size();
    }
  }

  boolean isFull() {
    return recordsByHash.size() >= MAX_STATEMENT_COUNT;
  }

  List<StatementRecord> listChangedRecords() {
    return recordsByHash.values().stream().filter(this::isChanged).toList();
  }

  void endTransaction() {
    recordsByHash.clear();
    parameterCount = 0;
  }

  private boolean isChanged(StatementRecord statement) {
    return !statement.equals(metadata.getStatement(statement.statementHash(), Long.MAX_VALUE));
  }
}
