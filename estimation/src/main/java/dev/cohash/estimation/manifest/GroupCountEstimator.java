package dev.cohash.estimation.manifest;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.bounds.value.Range;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.time.temporal.TemporalUnit;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Estimates, before a round runs, how many groups it has. The result is not a bound. */
public record GroupCountEstimator(RowSource source) {
  /**
   * Assumed where the manifest has no count: for text, a cyclic field of a date, or the keys with a
   * given attribute.
   */
  private static final double DEFAULT_VALUE_COUNT = 16;

  private static final Map<String, TemporalUnit> TRUNCATION_UNITS =
      Map.of(
          "hour",
          ChronoUnit.HOURS,
          "day",
          ChronoUnit.DAYS,
          "week",
          ChronoUnit.WEEKS,
          "month",
          ChronoUnit.MONTHS,
          "quarter",
          IsoFields.QUARTER_YEARS,
          "year",
          ChronoUnit.YEARS);

  public double estimateGroupCount(List<Variable> keys) {
    return estimateCombinations(keys.stream().map(source.getFacts()::inlineProjections).toList());
  }

  private double estimateCombinations(List<Expression> values) {
    return values.stream()
        .distinct()
        .mapToDouble(this::estimateValueCount)
        .reduce(1, (product, count) -> product * count);
  }

  private double estimateValueCount(Expression value) {
    double count =
        switch (value) {
          case Literal _ -> 1;
          case Call call -> estimateResultCount(call);
          case Variable variable ->
              source
                  .getFacts()
                  .findRequiredValues(variable)
                  .map(values -> (double) values.size())
                  .orElse(
                      value.type().kind().isText() || source.hasFilteredDomain(variable)
                          ? DEFAULT_VALUE_COUNT
                          : Double.POSITIVE_INFINITY);
          default -> Double.POSITIVE_INFINITY;
        };
    return Math.min(count, source.getDomainSize(value));
  }

  private double estimateResultCount(Call call) {
    if (call.function() == ScalarFunction.EXTRACT) {
      double width = getWidth(call);
      return Double.isFinite(width) ? width + 1 : DEFAULT_VALUE_COUNT;
    }
    TemporalUnit unit =
        call.function() == ScalarFunction.DATE_TRUNC
                && call.arguments().getFirst() instanceof Literal(_, String name)
            ? TRUNCATION_UNITS.get(name.toLowerCase(Locale.ROOT))
            : null;
    return unit == null
        ? estimateCombinations(call.arguments())
        : getWidth(call.arguments().get(1)) / (double) unit.getDuration().toSeconds() + 1;
  }

  private double getWidth(Expression value) {
    Range range = source.getRange(value, source.getProfile().getOverallSummary());
    return Math.max(0, range.high() - range.low());
  }
}
