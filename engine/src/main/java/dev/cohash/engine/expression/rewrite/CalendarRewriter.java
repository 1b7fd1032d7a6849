package dev.cohash.engine.expression.rewrite;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.plan.ScalarFunction.CAST;

import dev.cohash.common.format.DateField;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.engine.expression.scalar.DateTemplate;
import dev.cohash.engine.expression.scalar.DateTimeFunctions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns calendar functions of timestamps into functions of their local date, which have so few
 * distinct arguments that a {@code RangeLookupNode} answers them.
 */
final class CalendarRewriter {
  private CalendarRewriter() {}

  static Expression rewriteCall(Call call) {
    int valueIndex = CallRewriter.findOnlyVariableArgument(call);
    if (valueIndex < 0 || CallRewriter.findLookupKey(call) != null) {
      return call;
    }
    List<Expression> arguments = call.arguments();
    Expression value = arguments.get(valueIndex);
    if (!value.type().kind().isTemporal()) {
      return call;
    }
    boolean isCast = call.function() == CAST;
    int zoneIndex = isCast ? 1 : 2;
    Expression zone =
        zoneIndex < arguments.size() ? arguments.get(zoneIndex) : new Literal(DataType.TEXT, "UTC");
    Expression localTime =
        value.type().kind() == TypeKind.TIMESTAMPTZ
            ? createCall(DataType.TIMESTAMP, CAST, value, zone)
            : value;
    Expression date = createCall(DataType.DATE, CAST, localTime);
    if (isCast) {
      return call.type().kind() == TypeKind.DATE ? date : call;
    }
    if (!(arguments.get(1 - valueIndex) instanceof Literal(_, String text)
        && zone instanceof Literal(_, String _))) {
      return call;
    }
    if (call.function() == ScalarFunction.TO_CHAR) {
      return DateTemplate.dependsOnlyOnDate(text)
          ? createCall(call.type(), call.function(), date, arguments.get(1))
          : call;
    }
    return rewriteFieldCall(call, DateField.findField(text), localTime, date, zone);
  }

  private static Expression rewriteFieldCall(
      Call call,
      @Nullable DateField field,
      Expression localTime,
      Expression date,
      Expression zone) {
    Expression unit = call.arguments().getFirst();
    if (field != null && DateTimeFunctions.dependsOnlyOnDate(field)) {
      return createCall(call.type(), call.function(), unit, date, zone);
    }
    if (call.function() == ScalarFunction.EXTRACT
        && (field == DateField.HOUR || field == DateField.MINUTE)) {
      return createCall(
          call.type(), CAST, createCall(DataType.INTEGER, call.function(), unit, localTime));
    }
    return call;
  }
}
