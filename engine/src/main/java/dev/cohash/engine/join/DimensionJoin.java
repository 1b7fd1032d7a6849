package dev.cohash.engine.join;

import static dev.cohash.engine.column.Chunks.CHUNK_SIZE;

import com.google.common.base.Suppliers;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.memory.MemoryCache;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.type.DataType;
import dev.cohash.engine.column.ExecutionLimits;
import dev.cohash.engine.dimension.CachedColumn;
import dev.cohash.engine.dimension.CachedStructure;
import dev.cohash.engine.dimension.JoinIndex;
import dev.cohash.engine.dimension.KeyIndex;
import dev.cohash.engine.dimension.TableColumn;
import dev.cohash.engine.kernel.Kernels;
import dev.cohash.engine.scan.ScanFilter;
import dev.cohash.storage.table.TableSnapshot;
import dev.cohash.storage.table.ValueBounds;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all threads share of a join on unique columns of a replicated table, which {@link
 * DimensionLookup} runs. See journal/dense-keys.md. Thread-safe.
 */
public final class DimensionJoin {
  /** A smaller table is hashed within a millisecond, and its dense keys fit the L1 cache. */
  private static final int MIN_ROW_COUNT = 1 << 15;

  /** The same for sparse keys, for which a {@link JoinTable} is several times slower to probe. */
  private static final int MIN_SPARSE_ROW_COUNT = 1 << 8;

  /** A smaller table is read whole within milliseconds, however few rows are probed. */
  private static final int MIN_LARGE_ROW_COUNT = 1 << 18;

  /** A chunk of longer values is too large to copy from storage. */
  private static final int MAX_VALUE_BYTE_COUNT = (16 << 20) / CHUNK_SIZE;

  /** Building a {@link JoinTable} of some rows takes at least this share of the index's time. */
  private static final int FILTERED_BUILD_DIVISOR = 8;

  /** Evaluating the right input for one row by its ordinal costs as much as a scan of this many. */
  private static final int SCANNED_ROWS_PER_PROBE = 32;

  /** The factories of the operators that read the right input. */
  public record RightInput(Supplier<JoinTable> joinTable, Supplier<SeekablePipeline> pipeline) {}

  final PlanNode.Join plan;
  final TableSnapshot table;
  final RightInput rightInput;
  final ExecutionLimits limits;

  /** In the order of the table's primary key, if they are that. */
  final List<JoinKey> keys;

  final List<TableColumn> keyColumns;
  private final ScanFilter source;
  private final MemoryCache cache;
  private final boolean includesPrimaryKey;
  private final boolean isPrimaryKey;
  private final boolean hasFilter;
  private final boolean needsEvaluation;
  private final Supplier<Optional<CachedStructure<KeyIndex>>> index;
  private final Supplier<EvaluatedRows> evaluatedRows;
  private final Supplier<Boolean> hasShortValues = Suppliers.memoize(this::checkValueSizes);
  private final AtomicLong probeCount = new AtomicLong();

  private DimensionJoin(
      PlanNode.Join plan,
      ScanFilter source,
      Table definition,
      TableSnapshot table,
      RightInput rightInput,
      ExecutionLimits limits) {
    this.plan = plan;
    this.source = source;
    this.table = table;
    this.rightInput = rightInput;
    this.limits = limits;
    cache = limits.getCache();
    List<Integer> primaryKey = definition.primaryKey();
    keys =
        plan.keys().stream()
            .sorted(
                Comparator.comparing(
                        this::getKeyColumn,
                        Comparator.comparingInt(column -> primaryKey.indexOf(column.columnIndex())))
                    .thenComparingInt(key -> getKeyColumn(key).columnIndex()))
            .toList();
    keyColumns = keys.stream().map(this::getKeyColumn).toList();
    List<Integer> columnIndexes = keyColumns.stream().map(TableColumn::columnIndex).toList();
    includesPrimaryKey = !primaryKey.isEmpty() && columnIndexes.containsAll(primaryKey);
    isPrimaryKey = columnIndexes.equals(primaryKey);
    hasFilter =
        Plans.containsMatch(
            plan.right(),
            node ->
                node instanceof PlanNode.Filter
                    || (node instanceof PlanNode.Join join && join.type() != JoinType.LEFT));
    needsEvaluation = hasFilter || !source.scan().outputs().containsAll(plan.right().getOutputs());
    index = Suppliers.memoize(this::openIndex);
    evaluatedRows = Suppliers.memoize(() -> new EvaluatedRows(this));
  }

  /**
   * Returns the join if it should run as a lookup in {@code table}, provided that its right input
   * duplicates no row of {@code source}. May build the index, to learn whether the keys are unique.
   */
  public static Optional<DimensionJoin> matchJoin(
      PlanNode.Join plan,
      ScanFilter source,
      Table definition,
      TableSnapshot table,
      RightInput rightInput,
      ExecutionLimits limits) {
    if (plan.type() == JoinType.FULL
        || plan.keys().isEmpty()
        || table.getOrdinalCount() < MIN_SPARSE_ROW_COUNT
        || !plan.keys().stream().allMatch(key -> source.scan().outputs().contains(key.right()))) {
      return Optional.empty();
    }
    DimensionJoin join = new DimensionJoin(plan, source, definition, table, rightInput, limits);
    return join.allowsSearch() || join.hasUsefulIndex() ? Optional.of(join) : Optional.empty();
  }

  /** Returns bounds of the right rows' values of {@code key}, if they are cheap to compute. */
  public Optional<Kernels.Bounds> findKeyBounds(JoinKey key) {
    if (isLarge()) {
      return Optional.empty();
    }
    if (hasFilter) {
      return Optional.of(evaluatedRows.get().computeBounds(getKeyColumn(key)));
    }
    ValueBounds bounds = readBounds(getKeyColumn(key));
    return Optional.of(new Kernels.Bounds(bounds.min(), bounds.max()));
  }

  /** Returns whether few keys are best found in storage. */
  boolean allowsSearch() {
    return isPrimaryKey && isLarge();
  }

  /** Returns the index if it is cached, or if it can be built and {@code isRequired}. */
  @Nullable KeyIndex findIndex(boolean isRequired) {
    CachedStructure<KeyIndex> structure = index.get().orElse(null);
    return structure != null
            && (isRequired || structure.findResult() != null)
            && hasShortValues.get()
        ? structure.completeBuild(limits)
        : null;
  }

  /** Requires that {@link #findIndex} has had a result. */
  JoinIndex createJoinIndex() {
    return new JoinIndex(cache, source.scan().tableId(), index.get().orElseThrow());
  }

  /** Adds to the probes of all threads, and returns their total. */
  long addProbes(int count) {
    return probeCount.addAndGet(count);
  }

  /** Returns whether the right input is more than stored columns of all rows. */
  boolean needsEvaluation() {
    return needsEvaluation;
  }

  /** Returns the result of the right input for all rows, once the probes justify computing it. */
  @Nullable EvaluatedRows findEvaluatedRows() {
    return !isLarge() || probeCount.get() * SCANNED_ROWS_PER_PROBE > table.getOrdinalCount()
        ? evaluatedRows.get()
        : null;
  }

  /** Returns the column of the table that an output of the right input repeats, if any. */
  @Nullable TableColumn findStoredColumn(int outputIndex) {
    PlanNode.Scan scan = source.scan();
    int scanIndex = scan.outputs().indexOf(plan.right().getOutputs().get(outputIndex));
    return scanIndex < 0 ? null : getScanColumn(scanIndex);
  }

  CachedStructure<CachedColumn> openColumn(TableColumn column) {
    return CachedColumn.openColumn(cache, table, column);
  }

  private boolean isLarge() {
    return table.getOrdinalCount() >= MIN_LARGE_ROW_COUNT;
  }

  private boolean hasUsefulIndex() {
    int rowCount = table.getOrdinalCount();
    if (index.get().isEmpty() || (rowCount < MIN_ROW_COUNT && !hasSparseKey())) {
      return false;
    }
    boolean isJustified =
        !hasFilter
            || !isLarge()
            || index.get().orElseThrow().addCredit(rowCount / FILTERED_BUILD_DIVISOR, rowCount);
    return hasShortValues.get() && (includesPrimaryKey || findIndex(isJustified) != null);
  }

  private boolean hasSparseKey() {
    TableColumn column = keyColumns.getFirst();
    if (keyColumns.size() > 1 || !column.type().hasLongEncoding()) {
      return false;
    }
    ValueBounds bounds = readBounds(column);
    return Long.compareUnsigned(bounds.max() - bounds.min(), DenseKeyIndex.MAX_KEY_SPAN) >= 0;
  }

  private boolean checkValueSizes() {
    for (int scanIndex = 0; scanIndex < source.scan().outputs().size(); scanIndex++) {
      if (getScanColumn(scanIndex)
              .createReader()
              .getMaxValueByteCount(table, 0, table.getOrdinalCount() - 1)
          > MAX_VALUE_BYTE_COUNT) {
        return false;
      }
    }
    return true;
  }

  private Optional<CachedStructure<KeyIndex>> openIndex() {
    return keys.stream().allMatch(this::canIndex)
        ? Optional.of(KeyIndex.openIndex(cache, table, keyColumns))
        : Optional.empty();
  }

  private boolean canIndex(JoinKey key) {
    DataType leftType = key.left().type();
    DataType rightType = key.right().type();
    return !key.nullsEqual()
        && (rightType.kind().isText()
            ? leftType.kind().isText()
            : source.listBoundedColumns().contains(key.right())
                && leftType.hasLongEncoding()
                && leftType.scale() == rightType.scale()
                && (leftType.kind() == rightType.kind()
                    || (leftType.kind().isInteger() && rightType.kind().isInteger())));
  }

  private ValueBounds readBounds(TableColumn column) {
    return column.createReader().readBounds(table, 0, table.getOrdinalCount());
  }

  private TableColumn getKeyColumn(JoinKey key) {
    return getScanColumn(source.scan().outputs().indexOf(key.right()));
  }

  private TableColumn getScanColumn(int scanIndex) {
    PlanNode.Scan scan = source.scan();
    return new TableColumn(
        scan.columnIndexes().get(scanIndex), scan.outputs().get(scanIndex).type());
  }
}
