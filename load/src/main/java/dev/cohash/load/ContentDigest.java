package dev.cohash.load;

import com.google.common.hash.Hashing;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.vector.Batch;
import dev.cohash.common.vector.RowHash;
import dev.cohash.load.spool.RowGroups;
import dev.cohash.load.spool.RowPage;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/**
 * A 128-bit digest of a multiset of rows and statements: the sum of their hashes. It omits each
 * row's trailing NULLs, so a batch that is resent after ADD COLUMN has the same digest.
 * Thread-safe.
 */
final class ContentDigest {
  private record HashSum(LongAdder low, LongAdder high) {
    HashSum() {
      this(new LongAdder(), new LongAdder());
    }

    String formatSum() {
      return "%016x%016x".formatted(high.sum(), low.sum());
    }
  }

  private final HashSum trimmed = new HashSum();
  private final HashSum untrimmed = new HashSum();

  void addRows(RowPage page) {
    addRows(page.rows(), hashText(page.table().id() + " " + page.onConflict()));
  }

  /**
   * Adds a statement that writes the result of a query to {@code table}. Its plan changes with the
   * catalog, so only the rows that it embeds count, which include those of temporary tables.
   */
  void addStatement(Table table, SourceQuery query) {
    long seed = hashText(table.id() + " " + query.text());
    addHashes(seed, hashText(query.text()), trimmed, untrimmed);
    addEmbeddedRows(query.plan().root(), seed);
  }

  void addTruncation(Table table) {
    addHashes(
        hashText(table.id() + " TRUNCATE"), hashText("TRUNCATE " + table.id()), trimmed, untrimmed);
  }

  String formatDigest() {
    return trimmed.formatSum();
  }

  /** Returns the digest that release 0.1.0 stored for these rows, which includes trailing NULLs. */
  String formatUntrimmedDigest() {
    return untrimmed.formatSum();
  }

  private void addEmbeddedRows(PlanNode node, long seed) {
    if (node instanceof PlanNode.Values values) {
      addRows(values.rows(), seed);
    }
    node.getInputs().forEach(input -> addEmbeddedRows(input, seed));
    Plans.getExpressions(node).forEach(expression -> addEmbeddedRows(expression, seed));
  }

  private void addEmbeddedRows(Expression expression, long seed) {
    if (expression instanceof Subquery subquery) {
      addEmbeddedRows(subquery.plan(), seed);
    }
    Expressions.getOperands(expression).forEach(operand -> addEmbeddedRows(operand, seed));
  }

  private void addRows(Batch rows, long seed) {
    int columnCount = rows.columns().size();
    int[] widths = new int[rows.rowCount()];
    Arrays.setAll(widths, rowIndex -> countLeadingColumns(rows, rowIndex));
    if (Arrays.stream(widths).allMatch(width -> width == columnCount)) {
      addRowHashes(rows, seed, trimmed, untrimmed);
      return;
    }
    addRowHashes(rows, seed, untrimmed);
    RowGroups groups = RowGroups.groupRows(widths, columnCount + 1);
    for (int width = 0; width <= columnCount; width++) {
      if (!groups.isGroupEmpty(width)) {
        // A row without columns would hash to 0.
        Batch leading = rows.selectColumns(IntStream.range(0, Math.max(1, width)).boxed().toList());
        addRowHashes(leading.selectRows(groups.getGroup(width)), seed, trimmed);
      }
    }
  }

  /** Returns the number of columns up to the row's last one that is not NULL. */
  private static int countLeadingColumns(Batch rows, int rowIndex) {
    int width = rows.columns().size();
    while (width > 0 && rows.columns().get(width - 1).isNull(rowIndex)) {
      width--;
    }
    return width;
  }

  private static void addRowHashes(Batch rows, long seed, HashSum... sums) {
    addHashes(
        Arrays.stream(RowHash.hashRows(rows, seed)).sum(),
        Arrays.stream(RowHash.hashRows(rows, ~seed)).sum(),
        sums);
  }

  private static void addHashes(long low, long high, HashSum... sums) {
    for (HashSum sum : sums) {
      sum.low().add(low);
      sum.high().add(high);
    }
  }

  private static long hashText(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, StandardCharsets.UTF_8).asLong();
  }
}
