package dev.cohash.estimation.types;

import dev.cohash.common.plan.AggregateCall;
import dev.cohash.common.plan.AggregateFunction;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.estimation.types.ValueType.Kind;
import dev.cohash.estimation.types.ValueType.Trait;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The typing rules of {@code aggregate} over rows of the type {@code input}. */
public record AggregateTypes(
    PlanNode.Aggregate aggregate, RelationType input, GroupSupport support) {
  /** Returns the type of groups that span partitions. */
  public RelationType deriveType() {
    if (!input.areExact(aggregate.keys())
        || aggregate.keys().stream()
            .anyMatch(key -> input.getValueType(key).hasTrait(Trait.BROADCAST))) {
      return createType(RowType.BOUNDED, RowType.BOUNDED);
    }
    RowType groups = input.rows().isSample() ? support.rows() : input.rows();
    return createType(aggregate.keys().isEmpty() ? RowType.COMPLETE : groups, input.rows());
  }

  /** Returns the type of groups each of which belongs to one family. */
  RelationType deriveLocalType() {
    boolean hasWholeFamilies =
        (input.rows() == RowType.COMPLETE || input.rows() == RowType.SAMPLE)
            && input.areExact(aggregate.keys());
    return hasWholeFamilies
        ? createType(input.rows(), RowType.COMPLETE)
        : createType(RowType.BOUNDED, RowType.BOUNDED);
  }

  /** {@code members} is the type of the rows within one group. */
  private RelationType createType(RowType groups, RowType members) {
    Map<Expression, ValueType> values = new HashMap<>();
    aggregate.keys().forEach(key -> values.put(key, input.getValueType(key)));
    for (AggregateCall call : aggregate.calls()) {
      ValueType type = deriveCallType(call, members);
      values.put(
          call.output(),
          type.isExact() || call.function() == AggregateFunction.ANY_VALUE
              ? type
              : type.replaceUses(EstimateUses.fromCall(aggregate, call))
                  .setTrait(Trait.SIGNED, false));
    }
    return new RelationType(groups, values);
  }

  private ValueType deriveCallType(AggregateCall call, RowType members) {
    ValueType term = deriveTermType(call);
    if (call.function() == AggregateFunction.ANY_VALUE || term.kind() == Kind.ZERO) {
      return term;
    }
    if (members == RowType.BOUNDED
        || !input.areExact(Plans.getSortVariables(call.orderBy()))
        || !term.isAtMost(Kind.SMOOTH)) {
      return ValueType.BOUNDED;
    }
    if (members == RowType.COUNTED_GROUPS) {
      return term.widenTo(Kind.FINAL);
    }
    if (members == RowType.COMPLETE && term.isExact()) {
      return term;
    }
    return members.isSample() ? aggregateSample(call, term) : aggregateGroups(call, term, members);
  }

  /** Returns the type of what one row adds to {@code call}. */
  private ValueType deriveTermType(AggregateCall call) {
    ValueType term =
        call.arguments().isEmpty()
            ? ValueType.EXACT
            : input.deriveType(call.arguments().getFirst());
    if (call.function() == AggregateFunction.COUNT && !call.distinct()) {
      // A count reads only whether its argument is NULL, as the total of few rows may wrongly be.
      boolean mayBeWronglyNull =
          term.hasTrait(Trait.SPARSE) || term.hasTrait(Trait.VALIDATED_BY_ROW);
      term =
          term.isExact() || (term.isAtMost(Kind.SMOOTH) && !mayBeWronglyNull)
              ? term.replaceKind(Kind.EXACT)
              : term.widenTo(Kind.SMOOTH);
    }
    Expression filter = call.filter();
    if (filter == null) {
      return term;
    }
    return input.areExact(List.of(filter))
        ? term.setTrait(Trait.CONDITIONAL, true)
        : ValueType.BOUNDED;
  }

  private ValueType aggregateSample(AggregateCall call, ValueType term) {
    if (!term.isAtMost(Kind.TOTAL) && term.hasTrait(Trait.SPARSE)) {
      return ValueType.BOUNDED;
    }
    ValueType result =
        term.setTrait(
            Trait.SPARSE, support.isSparse() || support.sparseTotals().contains(call.output()));
    boolean isPlainSample = input.rows() == RowType.SAMPLE && term.isExact();
    if (isPlainTotal(call) || (isPlainSample && support.totals().contains(call.output()))) {
      boolean isLinear = term.isExact() && !support.roundedTotals().contains(call.output());
      boolean isMeasured = support.totals().contains(call.output());
      // Terms that are 0 select the contributing rows as a condition does.
      boolean isConditional =
          term.hasTrait(Trait.CONDITIONAL)
              || (call.function() == AggregateFunction.SUM
                  && (!isMeasured || support.zeroTotals().contains(call.output())));
      return result
          .widenTo(isLinear ? Kind.TOTAL : term.isAtMost(Kind.ADDITIVE) ? Kind.SMOOTH : Kind.FINAL)
          .setTrait(Trait.SUMMED_ESTIMATES, !term.isExact())
          .setTrait(Trait.CONDITIONAL, isConditional)
          .setTrait(Trait.VALIDATED_BY_ROW, isConditional && isMeasured);
    }
    if (isPlainSample && support.distinctCounts().contains(call.output())) {
      return result.widenTo(Kind.FINAL).setTrait(Trait.VALIDATED_BY_ROW, true);
    }
    return isPlainSample && isInnerPercentile(call)
        ? createPercentileType(call, support.isSparse()).setTrait(Trait.VALIDATED_BY_ROW, true)
        : result.widenTo(Kind.BOUNDED);
  }

  private ValueType aggregateGroups(AggregateCall call, ValueType term, RowType members) {
    if (isPlainTotal(call)
        && (term.kind() == Kind.TOTAL
            || (term.kind() == Kind.ADDITIVE && members == RowType.COMPLETE))) {
      return term.setTrait(Trait.VALIDATED_BY_ROW, false);
    }
    if (isPlainTotal(call)
        || (call.function() == AggregateFunction.REPRODUCIBLE_SUM && !call.distinct())) {
      // Replicates of the groups measure the bias of each result.
      return term.widenTo(Kind.SMOOTH)
          .setTrait(Trait.VALIDATED_BY_ROW, true)
          .setTrait(Trait.SQUARED_DIFFERENCE, false);
    }
    // The second phase of a percentile weights each value by its scaled count.
    boolean hasScaledWeights =
        call.arguments().size() > 2
            && Expressions.getVariables(call.arguments().getLast()).stream()
                .allMatch(weight -> input.getValueType(weight).kind() == Kind.TOTAL);
    return term.isExact() && hasScaledWeights && isInnerPercentile(call)
        ? createPercentileType(call, true)
        : ValueType.BOUNDED;
  }

  private static ValueType createPercentileType(AggregateCall call, boolean isSparse) {
    boolean isMedian =
        call.arguments().get(1) instanceof Literal(_, Number fraction)
            && Math.abs(fraction.doubleValue()) == 0.5;
    return ValueType.EXACT
        .widenTo(isMedian && !isSparse ? Kind.ADDITIVE : Kind.SMOOTH)
        .setTrait(Trait.SPARSE, isSparse);
  }

  private static boolean isPlainTotal(AggregateCall call) {
    return !call.distinct()
        && (call.function() == AggregateFunction.SUM || call.function() == AggregateFunction.COUNT);
  }

  /** The percentiles 0 and 1 are extremes. */
  private static boolean isInnerPercentile(AggregateCall call) {
    return (call.function() == AggregateFunction.PERCENTILE_CONT
            || call.function() == AggregateFunction.PERCENTILE_DISC)
        && call.arguments().get(1) instanceof Literal(_, Number fraction)
        && fraction.doubleValue() % 1 != 0;
  }
}
