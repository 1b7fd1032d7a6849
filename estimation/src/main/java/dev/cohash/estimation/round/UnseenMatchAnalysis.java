package dev.cohash.estimation.round;

import static dev.cohash.common.plan.Expressions.createArithmetic;
import static dev.cohash.common.plan.Expressions.createBigint;
import static dev.cohash.common.plan.Expressions.createNot;

import dev.cohash.common.analysis.Locality;
import dev.cohash.common.analysis.PartitionKey;
import dev.cohash.common.analysis.PlanProperties;
import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.catalog.PartitionHash;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.estimation.bounds.relation.BoundingContext;
import dev.cohash.estimation.bounds.relation.ScoreInterval;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.source.UnseenMatches;
import dev.cohash.estimation.bounds.value.Range;
import dev.cohash.estimation.bounds.value.SupportThresholds;
import dev.cohash.estimation.manifest.Extent;
import dev.cohash.estimation.manifest.PartitionSummary;
import dev.cohash.estimation.manifest.RowSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Derives which matches a join may lack because its broadcast right input lacks sampling units. */
final class UnseenMatchAnalysis {
  /** Limits the placeholder rows per left row, on average, and so the cost of the bounds. */
  private static final int MAX_PLACEHOLDER_FACTOR = 64;

  /** Limits the size of a fragment; any number of buckets gives an unbiased estimate. */
  private static final long MAX_LISTED_BUCKET_COUNT = 8192;

  /** The random {@code share} of the left keys that satisfy {@code predicate}. */
  private record CountedKeys(Expression predicate, double share) {}

  private final PlanNode.Join join;
  private final BroadcastResult right;
  private final Map<Expression, Range> broadcastRanges;
  private final QueryScope scope;
  private final PlanNode gathered;
  private final PlanProperties properties;
  private final UnseenRows unseenRows;
  private final BitSet complete;
  private final BitSet missing;

  UnseenMatchAnalysis(
      PlanNode.Join join,
      BroadcastResult right,
      Map<Expression, Range> broadcastRanges,
      QueryScope scope) {
    this.join = join;
    this.right = right;
    this.broadcastRanges = broadcastRanges;
    this.scope = scope;
    gathered = join.right().getInputs().getFirst();
    properties = scope.createPropertyDeriver().getProperties(gathered);
    unseenRows = right.getRows().unseenRows().getFirst();
    complete = right.findCompletePartitions().orElseThrow();
    missing = (BitSet) complete.clone();
    missing.flip(0, scope.catalog().partitionCount());
  }

  UnseenMatches describeMatches() {
    double weight = unseenRows.frequency().isSample() ? 1 + unseenRows.frequency().ratio() : 1;
    List<JoinKey> strictKeys = join.keys().stream().filter(key -> !key.nullsEqual()).toList();
    if (properties.isUnique(getRightKeys(join.keys()))
        || !(properties.getLocality(getRightKeys(strictKeys)) instanceof Locality.Spanning)) {
      Optional<List<JoinKey>> hashKeys = findHashKeys(strictKeys);
      double countedShare =
          hashKeys.isPresent()
              ? (double) complete.cardinality() / scope.catalog().partitionCount()
              : 0;
      double maxMatchCount = properties.hasOneMatch(join) ? 1 : computeMaxMatchCount(hashKeys);
      if (maxMatchCount * (1 - countedShare) <= MAX_PLACEHOLDER_FACTOR) {
        Expression mayBeMissing =
            countedShare > 0 ? createIsMissing(hashKeys.orElseThrow()) : Literal.TRUE;
        CountedKeys counted =
            hashKeys.isPresent() && complete.isEmpty()
                ? findSeenBuckets(hashKeys.get())
                : new CountedKeys(createNot(mayBeMissing), countedShare);
        return new UnseenMatches.WholeKeys(
            weight,
            scope.createFamilyHashes().describeFamilies(join, hashKeys),
            mayBeMissing,
            counted.predicate(),
            1 / counted.share(),
            right.hasWholeUnits(),
            (int) maxMatchCount,
            narrowAggregates(hashKeys),
            broadcastRanges);
      }
    }
    return new UnseenMatches.Scattered(
        weight,
        scope.createFamilyHashes().describeFamilies(join, Optional.empty()),
        describePairs());
  }

  /** Returns the join keys that decide the unit of all matches, if the matches have only one. */
  List<JoinKey> listUnitKeys() {
    return findHashKeys(join.keys().stream().filter(key -> !key.nullsEqual()).toList())
        .orElse(join.keys());
  }

  /** Returns join keys whose left values hash to the partition of their matches. */
  private Optional<List<JoinKey>> findHashKeys(List<JoinKey> strictKeys) {
    for (PartitionKey partitionKey : properties.getPartitionKeys()) {
      List<JoinKey> keys = new ArrayList<>();
      for (int index = 0; index < partitionKey.hashTypes().size(); index++) {
        int columnIndex = index;
        strictKeys.stream()
            .filter(key -> partitionKey.columns().get(columnIndex).contains(key.right()))
            .filter(
                key ->
                    PartitionHash.getHashType(key.left().type())
                        .equals(partitionKey.hashTypes().get(columnIndex)))
            .findFirst()
            .ifPresent(keys::add);
      }
      if (partitionKey.kind() != PartitionKey.Kind.SPLIT_KEY
          && keys.size() == partitionKey.columns().size()) {
        return Optional.of(keys);
      }
    }
    return Optional.empty();
  }

  /**
   * A round does not report which buckets it counted, but those of its rows are among them. They
   * favor the keys with a match unless they are nearly all.
   */
  private CountedKeys findSeenBuckets(List<JoinKey> hashKeys) {
    Expression bucketId = createBucketId(hashKeys.stream().map(JoinKey::right).toList());
    int countedBucketCount =
        right.findBucketCounts().orElseThrow().stream().mapToInt(count -> count).sum();
    boolean hasMostBuckets =
        right.listValues(bucketId, countedBucketCount).size()
            >= (1 - SupportThresholds.MAX_RELATIVE_BIAS) * countedBucketCount;
    List<Literal> buckets =
        hasMostBuckets ? right.listValues(bucketId, MAX_LISTED_BUCKET_COUNT) : List.of();
    List<Expression> arguments =
        new ArrayList<>(List.of(createBucketId(hashKeys.stream().map(JoinKey::left).toList())));
    arguments.addAll(buckets);
    return new CountedKeys(
        buckets.isEmpty()
            ? Literal.FALSE
            : new Call(DataType.BOOLEAN, ScalarFunction.IN, arguments),
        (double) buckets.size() / scope.catalog().partitionCount() / Buckets.COUNT);
  }

  private Expression createBucketId(List<Variable> keys) {
    return createArithmetic(
        ScalarFunction.ADD,
        createArithmetic(
            ScalarFunction.MULTIPLY, createPartitionIndex(keys), createBigint(Buckets.COUNT)),
        new Call(DataType.BIGINT, ScalarFunction.BUCKET_INDEX, List.copyOf(keys)));
  }

  private Expression createPartitionIndex(List<Variable> keys) {
    List<Expression> arguments =
        new ArrayList<>(List.of(createBigint(scope.catalog().partitionCount())));
    arguments.addAll(keys);
    return new Call(DataType.BIGINT, ScalarFunction.PARTITION_INDEX, arguments);
  }

  private Expression createIsMissing(List<JoinKey> hashKeys) {
    List<Expression> arguments =
        new ArrayList<>(
            List.of(createPartitionIndex(hashKeys.stream().map(JoinKey::left).toList())));
    missing.stream().forEach(partitionIndex -> arguments.add(createBigint(partitionIndex)));
    return new Call(DataType.BOOLEAN, ScalarFunction.IN, arguments);
  }

  /**
   * The manifest describes only a whole root key, such as a product's prices on all days. The seen
   * extremes of a join key are the true ones unless the one key that has them is missing. If that
   * is rare, they serve instead, in proportion to the largest missing root key.
   */
  private boolean hasSeenExtremes(Optional<List<JoinKey>> hashKeys) {
    double missingShare = (double) missing.cardinality() / scope.catalog().partitionCount();
    double ratio = unseenRows.frequency().ratio();
    return hashKeys.isPresent()
        && unseenRows.frequency().outlierCount() == 0
        && ScoreInterval.countJointlyMissing(
                Math.max(ratio, complete.isEmpty() ? 0 : missingShare), BoundingContext.ERROR_RATE)
            == 0
        && right.measureGroups(getRightKeys(hashKeys.get())).groupCount()
            >= 2 / BoundingContext.ERROR_RATE;
  }

  /**
   * Returns the unseen rows, whose sums and counts are like the seen ones if hardly any are
   * missing.
   */
  private UnseenRows narrowAggregates(Optional<List<JoinKey>> hashKeys) {
    if (!Plans.containsMatch(gathered, PlanNode.Aggregate.class::isInstance)
        || !hasSeenExtremes(hashKeys)) {
      return unseenRows;
    }
    RowSource source = new RowSource(gathered, scope.catalog(), scope.manifest(), Map.of());
    PartitionSummary counted =
        source.getProfile().summarizePartitions(complete.isEmpty() ? missing : complete);
    Map<Expression, Range> narrowed = new HashMap<>();
    right
        .measureRanges(gathered.getOutputs())
        .forEach(
            (variable, seen) -> {
              Range limit = unseenRows.getRange(variable);
              double sizeRatio =
                  limit.getMagnitude() / source.getRange(variable, counted).getMagnitude();
              if (Double.isFinite(sizeRatio)
                  && !seen.isEmpty()
                  && properties.findSourceColumn((Variable) variable).isEmpty()) {
                Range range =
                    seen.spanRange(Range.ZERO)
                        .scaleRange(Math.max(1, sizeRatio))
                        .intersectRange(limit);
                narrowed.put(variable, range.isEmpty() ? limit : range);
              }
            });
    return unseenRows.addRanges(narrowed);
  }

  private double computeMaxMatchCount(Optional<List<JoinKey>> hashKeys) {
    List<Variable> keys = getRightKeys(join.keys());
    RowSource source = new RowSource(gathered, scope.catalog(), scope.manifest(), Map.of());
    double limit = source.getMaxRowsPerKey(keys, source.getProfile().summarizePartitions(missing));
    if (limit == 1 || !hasSeenExtremes(hashKeys)) {
      return limit;
    }
    double sizeRatio =
        getMaxRootKeySize(source, missing)
            / Math.max(1, getMaxRootKeySize(source, complete.isEmpty() ? missing : complete));
    double seenMaximum = (double) right.measureGroups(keys).maxRowCount();
    return Double.isNaN(sizeRatio)
        ? limit
        : Math.min(limit, Math.rint(seenMaximum * Math.max(1, sizeRatio)));
  }

  private static double getMaxRootKeySize(RowSource source, BitSet partitions) {
    return source.getMaxRowCount(
        source.getProfile().summarizePartitions(partitions), Extent.ROOT_KEY);
  }

  /** Each unseen right row matches at most the left rows of one key, in any partition. */
  private UnseenRows describePairs() {
    RowSource left = new RowSource(join.left(), scope.catalog(), scope.manifest(), broadcastRanges);
    PartitionSummary summary = left.getProfile().getOverallSummary();
    Map<Expression, Range> ranges = new HashMap<>(unseenRows.ranges());
    join.left().getOutputs().forEach(output -> ranges.put(output, left.getRange(output, summary)));
    double matchCount =
        left.getMaxRowsPerKey(join.keys().stream().map(JoinKey::left).toList(), summary);
    return new UnseenRows(ranges, unseenRows.frequency().multiplyRows(matchCount), null);
  }

  private static List<Variable> getRightKeys(List<JoinKey> keys) {
    return keys.stream().map(JoinKey::right).distinct().toList();
  }
}
