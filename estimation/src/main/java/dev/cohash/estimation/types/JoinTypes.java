package dev.cohash.estimation.types;

import dev.cohash.common.analysis.PropertyDeriver;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.types.ValueType.Kind;
import dev.cohash.estimation.types.ValueType.Trait;
import java.util.HashMap;
import java.util.Map;

/** The typing rules of {@code join} over inputs of the types {@code left} and {@code right}. */
record JoinTypes(
    PlanNode.Join join,
    RelationType left,
    RelationType right,
    PropertyDeriver properties,
    TypeChecker.Inputs inputs) {
  RelationType deriveType() {
    boolean hasExactMatches =
        left.addValues(right.values()).areExact(Plans.getReferencedVariables(join));
    RowType rows = deriveRows(hasExactMatches ? right.rows() : RowType.BOUNDED);
    // Weights make up for the unseen matches of complete rows as for those of a sample.
    boolean isWeighted =
        rows == RowType.WEIGHTED_SAMPLE
            && join.right() instanceof PlanNode.Broadcast
            && right.rows().isSample();
    Map<Expression, ValueType> values = new HashMap<>();
    for (Variable output : join.left().getOutputs()) {
      values.put(
          output,
          joinValue(
              left.getValueType(output),
              left.rows(),
              right.rows(),
              join.type() != JoinType.INNER && isRightUnique(),
              join.type() == JoinType.FULL));
    }
    for (Variable output : join.right().getOutputs()) {
      values.put(
          output,
          joinValue(
              right.getValueType(output),
              hasExactMatches ? right.rows() : RowType.BOUNDED,
              isWeighted ? rows : left.rows(),
              join.type() == JoinType.FULL && isLeftUnique(),
              join.type() != JoinType.INNER));
      if (right.rows().isSample()
          && join.right() instanceof PlanNode.Broadcast
          && (join.type() != JoinType.INNER
              || join.keys().stream().noneMatch(key -> key.right().equals(output)))) {
        values.computeIfPresent(output, (_, value) -> value.setTrait(Trait.BROADCAST, true));
      }
    }
    return new RelationType(rows, values);
  }

  private RowType deriveRows(RowType matches) {
    RowType rows = left.rows();
    if (matches == RowType.COMPLETE && join.type() != JoinType.FULL) {
      return rows;
    }
    if (rows.isSample() && matches == RowType.SAMPLE && isColocated()) {
      return rows == RowType.SAMPLE || join.type() != JoinType.FULL ? rows : RowType.BOUNDED;
    }
    if (join.right() instanceof PlanNode.Broadcast) {
      // The nodes do not scale a broadcast, except by the weights of its matches.
      if ((rows.isSample() || rows == RowType.COMPLETE) && matches == RowType.SAMPLE) {
        return inputs.hasUnbiasedWeights(join) ? RowType.WEIGHTED_SAMPLE : RowType.BOUNDED;
      }
      return join.type() == JoinType.LEFT && isRightUnique() ? rows : RowType.BOUNDED;
    }
    boolean areUnscaled = rows.isUnscaled() && matches.isUnscaled();
    RowType pairs = areUnscaled ? rows.uniteWith(matches) : RowType.BOUNDED;
    return switch (join.type()) {
      case INNER ->
          rows == RowType.COMPLETE || (rows == RowType.SAMPLE && isColocated()) ? matches : pairs;
      case LEFT -> isRightUnique() && !matches.isSample() ? rows : pairs;
      case FULL -> pairs;
      case SEMI, ANTI -> RowType.BOUNDED;
    };
  }

  /**
   * Returns the type, after the join, of a value of one input.
   *
   * @param isKeptOnce whether each of that input's {@code rows} is output once, whatever it matches
   * @param isOptional whether the value is NULL in the unmatched ones of {@code otherRows}
   */
  private ValueType joinValue(
      ValueType value, RowType rows, RowType otherRows, boolean isKeptOnce, boolean isOptional) {
    ValueType joined = isOptional ? value.setTrait(Trait.CONDITIONAL, true) : value;
    if (isOptional && rows != RowType.COMPLETE && !(rows.isSample() && otherRows.isSample())) {
      // A NULL may stand for an unseen row.
      joined =
          rows.isUnscaled()
              ? joined
                  .widenTo(value.kind() == Kind.TOTAL ? Kind.TOTAL : Kind.SMOOTH)
                  .setTrait(Trait.SPARSE, true)
              : ValueType.BOUNDED;
    }
    if (joined.isExact() || isKeptOnce || otherRows == RowType.COMPLETE) {
      return joined;
    }
    // A sampled row is itself a large part of the estimate of its sparse group.
    return joined.widenTo(
        otherRows.isSample() && joined.hasTrait(Trait.SPARSE) ? Kind.BOUNDED : Kind.ADDITIVE);
  }

  private boolean isColocated() {
    return join.getInputs().stream()
        .allMatch(input -> properties.getProperties(input).isPartitioned());
  }

  private boolean isRightUnique() {
    return properties.getProperties(join.right()).hasOneMatch(join);
  }

  private boolean isLeftUnique() {
    return properties
        .getProperties(join.left())
        .isUnique(join.keys().stream().map(JoinKey::left).toList());
  }
}
