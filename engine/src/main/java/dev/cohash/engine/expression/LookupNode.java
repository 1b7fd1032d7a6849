package dev.cohash.engine.expression;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a function of one key once per possible key, and then answers rows from that table. A
 * table is built only after as many rows as it has entries have been seen, so the function is
 * evaluated at most twice as often as without tables.
 */
abstract class LookupNode extends Node {
  /** The results for a domain of keys, followed by the result for NULL. */
  record Table(
      Vector results,
      int keyCount,
      boolean hasNullResults,
      @Nullable SqlException @Nullable [] errors) {}

  final Buffers indexBuffers = new Buffers();

  private final Node key;
  private final Expression function;
  private final Variable parameter;
  private @Nullable Node directNode;

  /** {@code function} has no variable but {@code parameter}, which stands for {@code key}. */
  LookupNode(Node key, Expression function, Variable parameter) {
    super(key.cursor);
    this.key = key;
    this.function = function;
    this.parameter = parameter;
  }

  /** Returns the results for {@code keys} from a table, or null if none is worth building yet. */
  abstract @Nullable Vector lookUpKeys(Vector keys, int rowCount);

  @Override
  final Vector computeVector(int rowCount) {
    Vector keys = evaluateOperand(key);
    Vector result = lookUpKeys(keys, rowCount);
    if (result != null) {
      return result;
    }
    if (directNode == null) {
      directNode = compileFunction();
    }
    directNode.cursor.bindRows(_ -> keys, rowCount);
    return evaluateOperand(directNode);
  }

  /** Evaluates the function for {@code domain}: {@code keyCount} keys followed by a NULL. */
  final Table buildTable(Vector domain, int keyCount) {
    Node node = compileFunction();
    node.cursor.bindRows(_ -> domain, keyCount + 1);
    Vector results = node.evaluateRows();
    boolean hasNullResults = false;
    for (int index = 0; index < keyCount; index++) {
      hasNullResults |= results.isNull(index);
    }
    return new Table(results, keyCount, hasNullResults, node.getErrors());
  }

  static boolean[] createDomainNulls(int keyCount) {
    boolean[] nulls = new boolean[keyCount + 1];
    nulls[keyCount] = true;
    return nulls;
  }

  /** Reads {@code table} at {@code keyIndexes}, which are arbitrary where the key is NULL. */
  final Vector readTable(Table table, int[] keyIndexes, boolean @Nullable [] nulls, int rowCount) {
    int[] indexes = keyIndexes;
    if (nulls != null) {
      indexes = indexBuffers.getInts(rowCount);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        int nullMask = -LongKernels.toBit(nulls[rowIndex]);
        indexes[rowIndex] = (keyIndexes[rowIndex] & ~nullMask) | (table.keyCount & nullMask);
      }
    }
    @Nullable SqlException[] errors = table.errors;
    for (int rowIndex = 0; errors != null && rowIndex < rowCount; rowIndex++) {
      recordError(rowIndex, errors[indexes[rowIndex]]);
    }
    boolean mayBeNull =
        table.hasNullResults || (nulls != null && table.results.isNull(table.keyCount));
    return GatherKernels.gatherRows(
        table.results, mayBeNull ? table.results.nulls() : null, indexes, rowCount, buffers);
  }

  private Node compileFunction() {
    return new NodeFactory(List.of(parameter), /* usesLookups= */ false).getNode(function);
  }
}
