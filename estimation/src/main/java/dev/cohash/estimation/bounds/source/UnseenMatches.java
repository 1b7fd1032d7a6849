package dev.cohash.estimation.bounds.source;

import dev.cohash.common.plan.Expression;
import dev.cohash.estimation.bounds.relation.UnseenRows;
import dev.cohash.estimation.bounds.value.Range;
import java.util.Map;

/**
 * Describes the matches that a join on the nodes lacks, because its broadcast input lacks sampling
 * units.
 */
public sealed interface UnseenMatches {
  /** Returns the number of true matches that each seen match represents. */
  double matchWeight();

  Families families();

  /**
   * The hashes of the families of a pair, or NULL where they are unknown. Rows with equal ones are
   * missing together, so their pair has the weight 1.
   *
   * @param rightHash holds in an unmatched row too, if the left keys decide it
   */
  record Families(Expression leftHash, Expression rightHash) {}

  /**
   * The right rows of one join key are in one unit, so a left row has all its matches or none.
   *
   * @param mayBeMissing a predicate over the left keys, false if their unit was counted
   * @param isCounted a predicate over the left keys that selects a random part of those whose unit
   *     was counted
   * @param countedWeight the inverse of the share of keys that satisfy {@code isCounted}, which is
   *     infinite if there is none
   * @param hasWholeUnits whether {@code isCounted} holds for every key whose unit was counted
   * @param maxMatchCount the most matches that one left row can have
   * @param rightRows the missing right rows
   * @param rightRanges the values of all right rows, seen or missing
   */
  record WholeKeys(
      double matchWeight,
      Families families,
      Expression mayBeMissing,
      Expression isCounted,
      double countedWeight,
      boolean hasWholeUnits,
      int maxMatchCount,
      UnseenRows rightRows,
      Map<Expression, Range> rightRanges)
      implements UnseenMatches {}

  /** Any left row may have further matches, which are {@code pairs} over all left partitions. */
  record Scattered(double matchWeight, Families families, UnseenRows pairs)
      implements UnseenMatches {}
}
