package dev.cohash.planner.rewrite;

import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Period;
import java.time.ZoneId;
import java.time.temporal.IsoFields;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Rewrites a comparison of a function of a column with a constant as a comparison of the column
 * itself, which block bounds can prune: {@code extract(year FROM d) = 2024} is a range of dates.
 */
final class ComparisonSimplifier {
  /** How a date compares with a later time of day's date, given how it compares with that time. */
  private static final Map<ScalarFunction, ScalarFunction> COMPARISONS_WITH_TRUNCATED =
      Map.of(
          ScalarFunction.LESS, ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.LESS_OR_EQUAL, ScalarFunction.LESS_OR_EQUAL,
          ScalarFunction.GREATER, ScalarFunction.GREATER,
          ScalarFunction.GREATER_OR_EQUAL, ScalarFunction.GREATER);

  private static final int MAX_YEAR = 9999;

  /** The values of {@code operand} from {@code start}, and before {@code end}. */
  private record DateRange(Expression operand, LocalDate start, LocalDate end) {}

  private ComparisonSimplifier() {}

  /** Returns {@code call} unchanged unless it compares with a constant, which is moved right. */
  static Expression simplifyComparison(Call call) {
    if (!call.function().isComparison()) {
      return call;
    }
    if (call.arguments().stream().allMatch(Literal.class::isInstance)) {
      return ExpressionSimplifier.simplifyExpression(call);
    }
    if (call.arguments().getFirst() instanceof Literal) {
      return simplifyComparison(
          new Call(
              call.type(),
              call.function().mirrorComparison(),
              List.copyOf(call.arguments().reversed())));
    }
    if (!(call.arguments().getFirst() instanceof Call operand)
        || !(call.arguments().getLast() instanceof Literal constant)) {
      return call;
    }
    return removeWideningCast(call.function(), operand, constant)
        .or(() -> removeZoneCast(call.function(), operand, constant))
        .or(() -> findPreimage(operand, constant).map(range -> compareWithRange(call, range)))
        .orElse(call);
  }

  private static Optional<Expression> removeWideningCast(
      ScalarFunction comparison, Call operand, Literal constant) {
    Expression source = Expressions.stripLosslessCasts(operand);
    if (source.equals(operand)) {
      return Optional.empty();
    }
    TypeKind kind = source.type().kind();
    Optional<Literal> narrowed = Optional.empty();
    if (kind == TypeKind.DATE
        && constant.value() instanceof LocalDateTime time
        && !time.toLocalTime().equals(LocalTime.MIDNIGHT)) {
      Literal date = new Literal(DataType.DATE, time.toLocalDate());
      return Optional.ofNullable(COMPARISONS_WITH_TRUNCATED.get(comparison))
          .map(truncated -> Expressions.createComparison(truncated, source, date));
    }
    if (kind == TypeKind.DATE) {
      narrowed = findDate(constant).map(date -> new Literal(DataType.DATE, date));
    } else if (kind.isInteger()) {
      narrowed = findInteger(constant).map(Expressions::createBigint);
    } else if (kind == TypeKind.NUMERIC || kind.isText()) {
      narrowed = Optional.of(constant);
    }
    return narrowed.map(
        literal ->
            simplifyComparison(Call.createCall(DataType.BOOLEAN, comparison, source, literal)));
  }

  /** A cast to timestamptz keeps the order of values in a zone whose offset never changes. */
  private static Optional<Expression> removeZoneCast(
      ScalarFunction comparison, Call operand, Literal constant) {
    Expression source = operand.arguments().getFirst();
    if (operand.function() != ScalarFunction.CAST
        || !(source.type().kind() == TypeKind.DATE || source.type().kind() == TypeKind.TIMESTAMP)
        || !(constant.value() instanceof Instant instant)
        || !(operand.arguments().getLast() instanceof Literal(_, String zoneId))
        || !ZoneId.of(zoneId).getRules().isFixedOffset()) {
      return Optional.empty();
    }
    Literal localTime =
        new Literal(DataType.TIMESTAMP, LocalDateTime.ofInstant(instant, ZoneId.of(zoneId)));
    return Optional.of(
        simplifyComparison((Call) Expressions.createComparison(comparison, source, localTime)));
  }

  /** Returns the range that a monotonic date function maps to {@code constant}. */
  private static Optional<DateRange> findPreimage(Call call, Literal constant) {
    if (call.function() == ScalarFunction.CAST
        && call.type().kind() == TypeKind.DATE
        && call.arguments().getFirst().type().kind() == TypeKind.TIMESTAMP) {
      return findDate(constant)
          .map(date -> new DateRange(call.arguments().getFirst(), date, date.plusDays(1)));
    }
    if (call.arguments().size() != 2
        || !(call.arguments().getFirst() instanceof Literal(_, String unit))) {
      return Optional.empty();
    }
    Expression operand = Expressions.stripLosslessCasts(call.arguments().getLast());
    if (operand.type().kind() != TypeKind.DATE && operand.type().kind() != TypeKind.TIMESTAMP) {
      return Optional.empty();
    }
    if (call.function() == ScalarFunction.EXTRACT && unit.equals("year")) {
      return findInteger(constant)
          .filter(year -> year >= 1 && year < MAX_YEAR)
          .map(year -> LocalDate.of(year.intValue(), 1, 1))
          .map(start -> new DateRange(operand, start, start.plusYears(1)));
    }
    if (call.function() == ScalarFunction.DATE_TRUNC) {
      return findDate(constant)
          .flatMap(
              start ->
                  findUnitStartingAt(unit, start)
                      .map(length -> new DateRange(operand, start, start.plus(length))));
    }
    return Optional.empty();
  }

  private static Optional<Period> findUnitStartingAt(String unit, LocalDate start) {
    return Optional.ofNullable(
        switch (unit) {
          case "day" -> Period.ofDays(1);
          case "month" -> start.getDayOfMonth() == 1 ? Period.ofMonths(1) : null;
          case "quarter" -> start.get(IsoFields.DAY_OF_QUARTER) == 1 ? Period.ofMonths(3) : null;
          case "year" -> start.getDayOfYear() == 1 ? Period.ofYears(1) : null;
          default -> null;
        });
  }

  private static Expression compareWithRange(Call comparison, DateRange range) {
    Expression operand = range.operand();
    return switch (comparison.function()) {
      case LESS -> compareWithDate(ScalarFunction.LESS, operand, range.start());
      case LESS_OR_EQUAL -> compareWithDate(ScalarFunction.LESS, operand, range.end());
      case GREATER -> compareWithDate(ScalarFunction.GREATER_OR_EQUAL, operand, range.end());
      case GREATER_OR_EQUAL ->
          compareWithDate(ScalarFunction.GREATER_OR_EQUAL, operand, range.start());
      case EQUAL ->
          Expressions.createAnd(
              compareWithDate(ScalarFunction.GREATER_OR_EQUAL, operand, range.start()),
              compareWithDate(ScalarFunction.LESS, operand, range.end()));
      default -> comparison;
    };
  }

  private static Expression compareWithDate(
      ScalarFunction comparison, Expression operand, LocalDate date) {
    Object value = operand.type().kind() == TypeKind.DATE ? date : date.atStartOfDay();
    return Expressions.createComparison(comparison, operand, new Literal(operand.type(), value));
  }

  private static Optional<LocalDate> findDate(Literal constant) {
    Optional<LocalDate> date =
        switch (constant.value()) {
          case LocalDate value -> Optional.of(value);
          case LocalDateTime value when value.toLocalTime().equals(LocalTime.MIDNIGHT) ->
              Optional.of(value.toLocalDate());
          case null, default -> Optional.empty();
        };
    return date.filter(value -> value.getYear() >= 1 && value.getYear() < MAX_YEAR);
  }

  private static Optional<Long> findInteger(Literal constant) {
    return switch (constant.value()) {
      case Long value -> Optional.of(value);
      case BigDecimal value when BigDecimal.valueOf(value.longValue()).compareTo(value) == 0 ->
          Optional.of(value.longValue());
      case Double value when value == value.intValue() -> Optional.of(value.longValue());
      case null, default -> Optional.empty();
    };
  }
}
