package dev.cohash.estimation.types;

import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.estimation.types.ValueType.Kind;
import dev.cohash.estimation.types.ValueType.Trait;
import java.util.stream.Collectors;

/**
 * The typing rules of {@code window} over rows of the type {@code input}.
 *
 * @param isLocal whether each window partition belongs to one family
 */
record WindowTypes(PlanNode.Window window, RelationType input, boolean isLocal) {
  /** With more tiles, the outer ones of a small sample are its extremes. */
  private static final int MAX_TILE_COUNT = 20;

  RelationType deriveType() {
    RowType members = isLocal && input.rows() == RowType.SAMPLE ? RowType.COMPLETE : input.rows();
    return input.addValues(
        window.calls().stream()
            .collect(
                Collectors.toMap(
                    WindowCall::output, call -> recordUses(call, deriveCallType(call, members)))));
  }

  private static ValueType recordUses(WindowCall call, ValueType type) {
    return type.isExact() ? type : type.replaceUses(EstimateUses.fromWindow(call.output()));
  }

  /** {@code members} is the type of the rows within one window partition. */
  private ValueType deriveCallType(WindowCall call, RowType members) {
    if (!input.areExact(window.partitionBy())
        || !input.areExact(Plans.getSortVariables(window.orderBy()))
        || !input.areExact(call.arguments().stream().skip(1).toList())) {
      return ValueType.BOUNDED;
    }
    ValueType term =
        call.arguments().isEmpty()
            ? ValueType.EXACT
            : input.deriveType(call.arguments().getFirst()).widenTo(Kind.EXACT);
    if (members == RowType.COMPLETE && term.isExact()) {
      return term;
    }
    boolean hasMostRows = members == RowType.COMPLETE || members == RowType.MOST_GROUPS;
    ValueType combined = term.setTrait(Trait.VALIDATED_BY_ROW, false);
    Kind minKind = members == RowType.COMPLETE ? Kind.ADDITIVE : Kind.SMOOTH;
    return switch (call.function()) {
      case LAG, LEAD, FIRST_VALUE, LAST_VALUE, NTH_VALUE ->
          term.widenTo(hasMostRows ? minKind : Kind.BOUNDED);
      case SUM -> {
        boolean isSound =
            hasMostRows
                ? term.isAtMost(Kind.ADDITIVE)
                : members != RowType.BOUNDED
                    && term.kind() == Kind.TOTAL
                    && !countsRows(call.frame());
        yield combined.widenTo(isSound ? Kind.ADDITIVE : Kind.BOUNDED);
      }
      case COUNT ->
          hasMostRows && term.isAtMost(Kind.SMOOTH) && !term.hasTrait(Trait.VALIDATED_BY_ROW)
              ? ValueType.EXACT.widenTo(minKind)
              : ValueType.BOUNDED;
      // The limits of the tiles of a whole sample are percentiles.
      case NTILE ->
          members == RowType.SAMPLE
                  && window.partitionBy().isEmpty()
                  && call.arguments().getFirst() instanceof Literal(_, Long tileCount)
                  && tileCount <= MAX_TILE_COUNT
              ? term
              : ValueType.BOUNDED;
      case ROW_NUMBER, RANK, DENSE_RANK, PERCENT_RANK, CUME_DIST, MIN, MAX -> ValueType.BOUNDED;
    };
  }

  /** Returns whether an unseen row would push another one out of {@code frame}. */
  private static boolean countsRows(WindowCall.Frame frame) {
    return frame.unit() != WindowCall.Unit.RANGE
        && (frame.start().offset() != null || frame.end().offset() != null);
  }
}
