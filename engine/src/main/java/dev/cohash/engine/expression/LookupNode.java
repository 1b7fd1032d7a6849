package dev.cohash.engine.expression;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.expression.Expression;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.vector.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a function of few keys once per possible value, and then answers rows from that table.
 * A table is built only after as many rows as it has entries have been seen, so the function is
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

  private final List<Node> keys;
  private final Expression function;
  private final List<Variable> parameters;
  private @Nullable Node directNode;

  /** {@code function} has no variables but {@code parameters}, which stand for {@code keys}. */
  LookupNode(List<Node> keys, Expression function, List<Variable> parameters) {
    super(keys.getFirst().cursor);
    this.keys = keys;
    this.function = function;
    this.parameters = parameters;
  }

  /** Returns the results from a table, or null if none is worth building yet. */
  abstract @Nullable Vector lookUpKeys(Vector[] keyValues, int rowCount);

  @Override
  final Vector computeVector(int rowCount) {
    Vector[] keyValues = new Vector[keys.size()];
    for (int index = 0; index < keyValues.length; index++) {
      keyValues[index] = evaluateOperand(keys.get(index));
    }
    Vector result = lookUpKeys(keyValues, rowCount);
    if (result != null) {
      return result;
    }
    if (directNode == null) {
      directNode = compileFunction(keys.size() - 1);
    }
    directNode.cursor.bindRows(index -> keyValues[index], rowCount);
    return evaluateOperand(directNode);
  }

  /** Evaluates the function for {@code domain}: {@code keyCount} rows, then one of NULLs. */
  final Table buildTable(Vector[] domain, int keyCount) {
    Node node = compileFunction(0);
    node.cursor.bindRows(index -> domain[index], keyCount + 1);
    Vector results = node.evaluateRows();
    boolean hasNullResults = false;
    for (int index = 0; index < keyCount; index++) {
      hasNullResults |= results.isNull(index);
    }
    return new Table(results, keyCount, hasNullResults, node.getErrors());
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
        table.hasNullResults
            || ((nulls != null || keys.size() > 1) && table.results.isNull(table.keyCount));
    return GatherKernels.gatherRows(
        table.results, mayBeNull ? table.results.nulls() : null, indexes, rowCount, buffers);
  }

  private Node compileFunction(int maxKeyCount) {
    return new NodeFactory(parameters, maxKeyCount).getNode(function);
  }
}
