package dev.cohash.metadata.commit;

import dev.cohash.common.type.DataType;
import java.util.List;

/**
 * What a resend must know about a statement of its first attempt, and cannot derive from the
 * current tables.
 *
 * @param statementHash covers the text and the declared parameter types
 * @param parameterTypes empty unless the server inferred one, and the same ones in every execution
 * @param hasFailed whether the statement failed, and was rolled back to a savepoint
 */
public record StatementRecord(
    long statementHash, List<DataType> parameterTypes, boolean hasFailed) {
  public StatementRecord {
    parameterTypes = List.copyOf(parameterTypes);
  }

  /** Returns the record that applies to a statement which has no stored one. */
  public static StatementRecord createEmpty(long statementHash) {
    return new StatementRecord(statementHash, List.of(), false);
  }
}
