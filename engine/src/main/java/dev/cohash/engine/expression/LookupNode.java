package dev.cohash.engine.expression;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.vector.Vector;
import dev.cohash.engine.column.BufferMemory;
import dev.cohash.engine.column.Codes;
import dev.cohash.engine.column.Offsets;
import dev.cohash.engine.expression.graph.Buffers;
import dev.cohash.engine.expression.graph.GatherKernels;
import dev.cohash.engine.expression.graph.Node;
import dev.cohash.engine.kernel.Kernels;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a function of few keys once per possible value, and then answers rows from that table.
 * A table is built only after as many rows as it has entries have been seen, so the function is
 * evaluated at most twice as often as without tables.
 */
abstract class LookupNode extends Node {
  /** The entries that the rows of a batch read. An index is arbitrary where the key is NULL. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  record Probe(LookupTable table, int[] indexes, boolean @Nullable [] nulls) {}

  final Buffers indexBuffers = new Buffers();

  private final Buffers offsetBuffers = new Buffers();
  private final Buffers codeBuffers = new Buffers();
  final List<Node> keys;
  private final Expression function;
  private final List<Variable> parameters;
  private @Nullable Node directNode;
  private @Nullable Probe probe;
  private long probeBatchNumber;

  /** {@code function} has no variables but {@code parameters}, which stand for {@code keys}. */
  LookupNode(List<Node> keys, Expression function, List<Variable> parameters) {
    super(keys.getFirst().cursor);
    this.keys = keys;
    this.function = function;
    this.parameters = parameters;
  }

  /** Evaluates the keys, and returns their entries, or null if no table is worth building yet. */
  abstract @Nullable Probe probeTable(int rowCount);

  @Override
  protected final @Nullable Offsets computeOffsets(int rowCount) {
    return gatherOffsets(false);
  }

  /** Like {@link #findOffsets}, but may return false for NULL. */
  final @Nullable Offsets gatherOffsets(boolean readsNullAsFalse) {
    Probe current = findProbeWithoutErrors();
    if (current == null || (!readsNullAsFalse && mayReadNull(current))) {
      return null;
    }
    Offsets entries = current.table.findOffsets();
    return entries == null
        ? null
        : new Offsets(
            gatherEntries(entries.values(), current, offsetBuffers), entries.min(), entries.max());
  }

  @Override
  public final @Nullable Codes findCodes() {
    Probe current = findProbeWithoutErrors();
    if (current == null || mayReadNull(current)) {
      return null;
    }
    Codes entries = current.table.findCodes();
    return entries == null
        ? null
        : new Codes(gatherEntries(entries.values(), current, codeBuffers), entries.dictionary());
  }

  @Override
  protected final Vector computeVector(int rowCount) {
    Probe current = findProbe();
    if (current != null) {
      keys.forEach(this::inheritErrors);
      return readTable(current, rowCount);
    }
    Vector[] keyValues = keys.stream().map(this::evaluateOperand).toArray(Vector[]::new);
    if (directNode == null) {
      directNode = compileFunction(keys.size() - 1);
    }
    directNode.cursor.bindRows(index -> keyValues[index], rowCount);
    return evaluateOperand(directNode);
  }

  /** Evaluates the function for {@code domain}: {@code keyCount} rows, then one of NULLs. */
  final LookupTable buildTable(Vector[] domain, int keyCount) {
    Node node = compileFunction(0);
    node.cursor.bindRows(index -> domain[index], keyCount + 1);
    Vector results = BufferMemory.runWithTemporaryBuffers(node::evaluateRows);
    return new LookupTable(results, keyCount, node.getErrors());
  }

  /** Returns the probe of the current batch, in which a NULL key has the index of its entry. */
  private @Nullable Probe findProbe() {
    if (probeBatchNumber != cursor.getBatchNumber()) {
      int rowCount = cursor.getRowCount();
      probe = probeTable(rowCount);
      if (probe != null && probe.nulls != null) {
        int[] indexes = indexBuffers.getInts(rowCount);
        Kernels.getCurrent()
            .replaceFlagged(probe.indexes, probe.nulls, probe.table.keyCount, rowCount, indexes);
        probe = new Probe(probe.table, indexes, probe.nulls);
      }
      probeBatchNumber = cursor.getBatchNumber();
    }
    return probe;
  }

  private @Nullable Probe findProbeWithoutErrors() {
    Probe current = findProbe();
    for (Node key : keys) {
      if (key.getErrors() != null) {
        return null;
      }
    }
    return current == null || current.table.errors != null ? null : current;
  }

  private boolean mayReadNull(Probe current) {
    LookupTable table = current.table;
    return table.hasNullResults
        || ((current.nulls != null || keys.size() > 1) && table.results.isNull(table.keyCount));
  }

  private int[] gatherEntries(int[] entries, Probe current, Buffers output) {
    int rowCount = cursor.getRowCount();
    int[] values = output.getInts(rowCount);
    Kernels.getCurrent().gatherInts(entries, current.indexes, rowCount, values);
    return values;
  }

  private Vector readTable(Probe current, int rowCount) {
    @Nullable SqlException[] errors = current.table.errors;
    for (int rowIndex = 0; errors != null && rowIndex < rowCount; rowIndex++) {
      recordError(rowIndex, errors[current.indexes[rowIndex]]);
    }
    Vector results = current.table.results;
    return GatherKernels.gatherRows(
        results, mayReadNull(current) ? results.nulls() : null, current.indexes, rowCount, buffers);
  }

  private Node compileFunction(int maxKeyCount) {
    return new CachingNodeFactory(parameters, maxKeyCount).getNode(function);
  }
}
