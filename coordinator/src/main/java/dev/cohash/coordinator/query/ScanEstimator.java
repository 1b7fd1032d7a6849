package dev.cohash.coordinator.query;

import dev.cohash.common.analysis.PartitionPruner;
import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.plan.PlanNode;
import java.util.Arrays;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/** Estimates the rows that one planned query reads from partitioned tables, after pruning. */
final class ScanEstimator {
  private final Catalog catalog;
  private final Manifest manifest;
  private final PartitionPruner pruner;

  /** A plan may reference one exchange many times, and runs it once. */
  private final IdentityHashMap<PlanNode, Double> rowCountsByExchange = new IdentityHashMap<>();

  private final Map<Integer, Long> rowCountsByTableId = new HashMap<>();

  ScanEstimator(Catalog catalog, Manifest manifest) {
    this.catalog = catalog;
    this.manifest = manifest;
    pruner = new PartitionPruner(new PropertyDeriver(catalog, manifest), catalog.partitionCount());
  }

  long estimateRowCount(PlanNode root) {
    double rowCount = countLocalRows(root);
    return (long)
        (rowCount + rowCountsByExchange.values().stream().mapToDouble(count -> count).sum());
  }

  /** Returns the rows that {@code node} scans outside its gathers, and records those of each. */
  private double countLocalRows(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan scan ->
          catalog.getTable(scan.tableId()).isReplicated()
              ? 0
              : rowCountsByTableId.computeIfAbsent(scan.tableId(), manifest::countStoredRows);
      case PlanNode.Gather(PlanNode input) -> {
        if (!rowCountsByExchange.containsKey(node)) {
          double rowCount = countLocalRows(input);
          rowCountsByExchange.put(
              node, rowCount == 0 ? 0 : rowCount * estimateRelevantShare(input));
        }
        yield 0;
      }
      default -> node.getInputs().stream().mapToDouble(this::countLocalRows).sum();
    };
  }

  private double estimateRelevantShare(PlanNode partitionRows) {
    return pruner
        .countNamedKeys(partitionRows)
        .map(
            counts ->
                (double) Arrays.stream(counts).filter(count -> count > 0).count() / counts.length)
        .orElse(1.0);
  }
}
