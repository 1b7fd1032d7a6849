package dev.cohash.estimation.types;

import com.google.common.collect.Comparators;
import com.google.common.collect.Sets;
import java.util.Collection;
import java.util.Set;

/** How the value that is computed for a row relates to the true value of that row. */
public record ValueType(Kind kind, Set<Trait> traits, EstimateUses uses) {
  static final ValueType ZERO = new ValueType(Kind.ZERO, Set.of(), EstimateUses.NONE);
  static final ValueType EXACT = new ValueType(Kind.EXACT, Set.of(), EstimateUses.NONE);
  static final ValueType BOUNDED = new ValueType(Kind.BOUNDED, Set.of(), EstimateUses.NONE);

  /** In the order of decreasing knowledge. */
  public enum Kind {
    /** 0 or NULL in every row, which makes it both exact and a total. */
    ZERO,
    EXACT,
    /** A scaled total. Its sum over the seen groups is unbiased, however many are unseen. */
    TOTAL,
    /** An estimate whose bias is so small that its sum over groups is an estimate too. */
    ADDITIVE,
    /** A smooth formula of estimates. Its second-order bias does not cancel in a sum. */
    SMOOTH,
    /**
     * Sound only by itself or as a factor: a distinct count, a step that the bounds decide, or a
     * second moment of estimates whose bias no replicate has measured.
     */
    FINAL,
    /** No sound estimator is known, and only the bounds hold. */
    BOUNDED;

    /** Returns the kind of a value that has this kind in some rows and {@code other} in others. */
    Kind mergeKind(Kind other) {
      Kind merged = Comparators.max(this, other);
      return merged == TOTAL && (this == EXACT || other == EXACT) ? ADDITIVE : merged;
    }
  }

  /** An expression has the traits of all its operands. */
  public enum Trait {
    /** So few units contribute to some groups that their estimates are mostly noise. */
    SPARSE,
    /** A condition selects the rows that contribute, so a 0 may mean that none was seen. */
    CONDITIONAL,
    /** Estimates are subtracted, so a 0 may be a coincidence of their errors. */
    DIFFERENCE,
    /** A difference, a negative term or a logarithm may bring the value near 0. */
    SIGNED,
    /** Errors may cancel to the first order, so the value may be mostly their square. */
    SQUARED_DIFFERENCE,
    /** A total of sampled rows reads estimates, whose errors are correlated with those rows. */
    SUMMED_ESTIMATES,
    /** The value is unknown in the placeholder of an unseen match, which thus has no group. */
    BROADCAST,
    /** The estimate is sound only in the rows in which its estimator has validated it. */
    VALIDATED_BY_ROW
  }

  static ValueType mergeTypes(Collection<ValueType> types) {
    return types.stream()
        .reduce(
            ZERO,
            (first, second) ->
                new ValueType(
                    first.kind.mergeKind(second.kind),
                    Set.copyOf(Sets.union(first.traits, second.traits)),
                    first.uses.uniteUses(second.uses)));
  }

  public boolean isBounded() {
    return kind == Kind.BOUNDED;
  }

  public boolean hasTrait(Trait trait) {
    return traits.contains(trait);
  }

  boolean isExact() {
    return isAtMost(Kind.EXACT);
  }

  boolean isAtMost(Kind limit) {
    return kind.compareTo(limit) <= 0;
  }

  ValueType replaceKind(Kind newKind) {
    return new ValueType(newKind, traits, uses);
  }

  ValueType replaceUses(EstimateUses newUses) {
    return new ValueType(kind, traits, newUses);
  }

  /** Returns this type with no more knowledge than {@code minKind}. */
  ValueType widenTo(Kind minKind) {
    return replaceKind(Comparators.max(kind, minKind));
  }

  ValueType setTrait(Trait trait, boolean isSet) {
    Set<Trait> changed = Set.of(trait);
    return new ValueType(
        kind,
        Set.copyOf(isSet ? Sets.union(traits, changed) : Sets.difference(traits, changed)),
        uses);
  }
}
