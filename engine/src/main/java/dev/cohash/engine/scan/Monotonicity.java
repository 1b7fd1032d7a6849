package dev.cohash.engine.scan;

import dev.cohash.common.format.DateField;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.expression.rewrite.CallRewriter;
import java.util.List;

/** Recognizes functions of one variable that never decrease, or never increase. */
final class Monotonicity {
  private static final List<String> UTC_ZONE_IDS = List.of("UTC", "Etc/UTC", "Z");

  private Monotonicity() {}

  /** Such an expression is also NULL if its variable is. */
  static boolean isMonotonic(Expression expression) {
    if (!(expression instanceof Call call)) {
      return expression instanceof Variable;
    }
    int index = CallRewriter.findOnlyVariableArgument(call);
    return index >= 0 && isMonotonicIn(call, index) && isMonotonic(call.arguments().get(index));
  }

  private static boolean isMonotonicIn(Call call, int index) {
    List<Expression> arguments = call.arguments();
    TypeKind source = arguments.get(index).type().kind();
    TypeKind target = call.type().kind();
    if (!isExact(source) || !isExact(target) || !usesOnlyUtc(call)) {
      return false;
    }
    return switch (call.function()) {
      // A negative integer wraps around in a cast to oid, and the reverse.
      case CAST ->
          source.isNumber() == target.isNumber()
              && !call.type().equals(DataType.OID)
              && !arguments.getFirst().type().equals(DataType.OID);
      // Adding a month to January 30 and 31 gives the same day, and keeps the time of day.
      case ADD, SUBTRACT ->
          arguments.stream()
              .noneMatch(
                  item -> item instanceof Literal(_, Interval interval) && interval.months() != 0);
      case MULTIPLY, NEGATE -> true;
      case DIVIDE, FLOOR, CEIL, ROUND, TRUNC -> index == 0;
      case DATE_TRUNC -> index == 1;
      case EXTRACT ->
          arguments.getFirst() instanceof Literal(_, String name)
              && (DateField.findField(name) == DateField.YEAR
                  || DateField.findField(name) == DateField.EPOCH);
      default -> false;
    };
  }

  private static boolean isExact(TypeKind kind) {
    return kind.isTemporal() || (kind.isNumber() && !kind.isFloatingPoint());
  }

  /** In other time zones, the local time may move back. */
  private static boolean usesOnlyUtc(Call call) {
    return call.arguments().stream()
        .skip(1)
        .noneMatch(
            item -> item instanceof Literal(_, String zoneId) && !UTC_ZONE_IDS.contains(zoneId));
  }
}
