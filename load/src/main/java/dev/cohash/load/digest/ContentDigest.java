package dev.cohash.load.digest;

import static dev.cohash.load.digest.HashSum.hashText;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Subquery;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.spool.RowPage;
import dev.cohash.metadata.commit.CommittedBatch;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The digest of a batch's rows and statements, each with its {@link StatementOrder position}. For a
 * resend it also has the values that the first attempt may have computed from another catalog.
 * Thread-safe.
 */
public final class ContentDigest {
  /** The ways in which a stored digest may have been computed. */
  public enum Format {
    /** Includes trailing NULLs. */
    VERSION_1,
    /** Does not tell a NULL from an omitted column that has a default, nor all parameters apart. */
    VERSION_2,
    /** Like the earlier formats, has no positions. */
    UNORDERED,
    /** The statements of a segment share a position. */
    SEGMENTED,
    /** Each statement has its own position. Stored if the batch repeats a key. */
    SEQUENTIAL
  }

  /** Rows or a statement. */
  public interface Term {
    /** {@code tableKey} identifies the table that is written. */
    Map<Format, HashSum> computeSums(String tableKey);
  }

  private static final int MAX_TYPE_CHOICE_INDEX = 4;

  private final Function<Table, List<String>> tableKeyLister;
  private final StatementOrder order = new StatementOrder();
  private final Map<Integer, List<String>> tableKeysById = new ConcurrentHashMap<>();
  private final Map<Format, DigestTree> trees = new EnumMap<>(Format.class);

  /** {@code tableKeyLister} returns the key of a table in this attempt, and then alternatives. */
  public ContentDigest(Function<Table, List<String>> tableKeyLister) {
    this.tableKeyLister = tableKeyLister;
    for (Format format : Format.values()) {
      trees.put(format, new DigestTree());
    }
  }

  /** {@code page} lacks the values of {@code defaults}, which may depend on the time. */
  public static Term describeRows(RowPage page, ColumnDefaults defaults) {
    return describeRows(page.rows(), page.onConflict(), defaults);
  }

  private static Term describeRows(Batch rows, ConflictAction onConflict, ColumnDefaults defaults) {
    return tableKey -> {
      String prefix = tableKey + " " + onConflict;
      Map<Format, HashSum> sums = hashRows(rows, hashText(prefix));
      if (!defaults.values().isEmpty()) {
        long seed = hashText(prefix + " " + new TreeSet<>(defaults.values().keySet()));
        replaceSums(sums, Format.UNORDERED, HashSum.hashTrimmedRows(rows, seed));
      }
      return sums;
    };
  }

  /**
   * Describes a statement that writes the result of a query. Its plan changes with the catalog, so
   * only the rows that it embeds count, which include those of temporary tables.
   *
   * @param plan null if the statement cannot be bound
   */
  public static Term describeStatement(StatementText text, @Nullable PlanNode plan) {
    List<Batch> embeddedRows = new ArrayList<>();
    if (plan != null) {
      collectEmbeddedRows(plan, embeddedRows);
    }
    return tableKey -> {
      Map<Format, HashSum> sums = hashStatement(tableKey, text.formatAmbiguousText(), embeddedRows);
      Function<String, HashSum> hasher =
          formatted ->
              requireNonNull(
                  hashStatement(tableKey, formatted, embeddedRows).get(Format.UNORDERED));
      sums.put(Format.UNORDERED, hasher.apply(text.formatUntypedText()));
      replaceSums(sums, Format.SEGMENTED, hasher.apply(text.formatTextWithViews()));
      return sums;
    };
  }

  public static Term describeTruncation() {
    return tableKey ->
        createSums(new HashSum(hashText(tableKey + " TRUNCATE"), hashText("TRUNCATE " + tableKey)));
  }

  public StatementOrder getOrder() {
    return order;
  }

  public void addTerm(Table table, Term term) {
    addAlternatives(table, "", List.of(term));
  }

  /**
   * Adds the rows of {@code page}, which the first attempt may have had as any of {@code
   * earlierRows}. It may have changed the types itself, so its first statements choose separately.
   */
  public void addRows(RowPage page, ColumnDefaults defaults, List<Batch> earlierRows) {
    addAlternatives(
        page.table(),
        earlierRows.isEmpty()
            ? ""
            : "types " + Math.min(order.getStatementCount(), MAX_TYPE_CHOICE_INDEX),
        Stream.concat(Stream.of(page.rows()), earlierRows.stream())
            .map(rows -> describeRows(rows, page.onConflict(), defaults))
            .toList());
  }

  /**
   * Adds the first of {@code terms}, of which the first attempt may have added another. All calls
   * for one table and {@code choice} are assumed to have differed in the same way.
   */
  public void addAlternatives(Table table, String choice, List<Term> terms) {
    for (String key : tableKeysById.computeIfAbsent(table.id(), _ -> tableKeyLister.apply(table))) {
      for (int index = 0; index < terms.size(); index++) {
        for (Map.Entry<Format, HashSum> sum : terms.get(index).computeSums(key).entrySet()) {
          getTree(sum.getKey())
              .getOption(table.id(), key)
              .getOption(choice, index)
              .addSum(applyPosition(sum.getKey(), table, sum.getValue()));
        }
      }
    }
  }

  /** Adds a statement whose table does not exist, so that no stored row digest is equal. */
  public void addUnboundStatement(StatementText text) {
    trees.values().forEach(tree -> tree.addSum(new HashSum(hashText(text.formatText()), 1)));
  }

  /** Returns whether nothing was added, as in a transaction that only changes the schema. */
  public boolean isEmpty() {
    return tableKeysById.isEmpty();
  }

  /**
   * Returns one or two totals. An alteration shifts the segments, so a resend without its schema
   * statements can match only the sequential one.
   */
  public String formatDigest() {
    if (order.hasRepeatedKey()) {
      return formatTotal(Format.SEQUENTIAL);
    }
    return formatTotal(Format.SEGMENTED)
        + (order.hasAlteration() ? "." + formatTotal(Format.SEQUENTIAL) : "");
  }

  private String formatTotal(Format format) {
    return getTree(format).listTotals().getFirst().formatSum();
  }

  /**
   * Returns whether {@code batch} had the same rows and statements.
   *
   * @param schemaMatcher tests its {@link BatchDigest#schemaDigest}, if its format has one
   */
  public boolean matchesBatch(CommittedBatch batch, Predicate<String> schemaMatcher) {
    return BatchDigest.parseDigest(batch)
        .map(
            digest ->
                hasTotal(Format.UNORDERED, digest.rowDigest())
                    || (schemaMatcher.test(digest.schemaDigest())
                        && (hasTotal(Format.SEGMENTED, digest.rowDigest())
                            || hasTotal(Format.SEQUENTIAL, digest.rowDigest()))))
        .orElseGet(
            () ->
                hasTotal(Format.VERSION_2, batch.contentDigest())
                    || hasTotal(Format.VERSION_1, batch.contentDigest()));
  }

  private HashSum applyPosition(Format format, Table table, HashSum sum) {
    return switch (format) {
      case VERSION_1, VERSION_2, UNORDERED -> sum;
      case SEGMENTED -> sum.multiplyByHash(order.formatPosition(table.getLineageId()));
      case SEQUENTIAL -> sum.multiplyByHash(String.valueOf(order.getStatementCount()));
    };
  }

  /** Sets the sums of {@code firstFormat} and of all later formats. */
  private static void replaceSums(Map<Format, HashSum> sums, Format firstFormat, HashSum sum) {
    sums.replaceAll((format, previous) -> format.compareTo(firstFormat) < 0 ? previous : sum);
  }

  private boolean hasTotal(Format format, String digest) {
    List<String> storedTotals =
        Splitter.on('.').splitToStream(digest).limit(order.hasAlteration() ? 1 : 2).toList();
    return getTree(format).listTotals().stream()
        .map(HashSum::formatSum)
        .anyMatch(storedTotals::contains);
  }

  private DigestTree getTree(Format format) {
    return requireNonNull(trees.get(format));
  }

  private static Map<Format, HashSum> hashStatement(
      String tableKey, String text, List<Batch> embeddedRows) {
    long seed = hashText(tableKey + " " + text);
    Map<Format, HashSum> sums = createSums(new HashSum(seed, hashText(text)));
    for (Batch rows : embeddedRows) {
      hashRows(rows, seed).forEach((format, sum) -> sums.merge(format, sum, HashSum::addSum));
    }
    return sums;
  }

  private static Map<Format, HashSum> hashRows(Batch rows, long seed) {
    Map<Format, HashSum> sums = createSums(HashSum.hashTrimmedRows(rows, seed));
    if (!rows.columns().isEmpty() && rows.columns().getLast().nulls() != null) {
      sums.put(Format.VERSION_1, HashSum.hashRows(rows, seed));
    }
    return sums;
  }

  private static Map<Format, HashSum> createSums(HashSum sum) {
    Map<Format, HashSum> sums = new EnumMap<>(Format.class);
    for (Format format : Format.values()) {
      sums.put(format, sum);
    }
    return sums;
  }

  private static void collectEmbeddedRows(PlanNode node, List<Batch> rows) {
    if (node instanceof PlanNode.Values values) {
      rows.add(values.rows());
    }
    node.getInputs().forEach(input -> collectEmbeddedRows(input, rows));
    Plans.getExpressions(node).forEach(expression -> collectEmbeddedRows(expression, rows));
  }

  private static void collectEmbeddedRows(Expression expression, List<Batch> rows) {
    if (expression instanceof Subquery subquery) {
      collectEmbeddedRows(subquery.plan(), rows);
    }
    Expressions.getOperands(expression).forEach(operand -> collectEmbeddedRows(operand, rows));
  }
}
