package dev.cohash.estimation.bounds.value;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.format.TimeZones;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import java.time.ZoneOffset;
import java.util.IntSummaryStatistics;
import java.util.stream.Stream;

/** A change of a zone's offset turns its local time back, and changes the length of a day. */
final class ZoneOffsets {
  private static final double MAX_SPAN_SECONDS =
      ZoneOffset.MAX.getTotalSeconds() - ZoneOffset.MIN.getTotalSeconds();

  private ZoneOffsets() {}

  /** Returns by how many seconds changes of the offset can move the result of a temporal call. */
  static double getMaxShift(Call call) {
    Expression zone = call.arguments().getLast();
    if (!zone.type().kind().isText()
        || (call.arguments().getFirst() instanceof Literal field
            && "epoch".equals(field.value()))) {
      return 0;
    }
    double span =
        zone instanceof Literal(_, String name) ? computeOffsetSpan(name) : MAX_SPAN_SECONDS;
    // An addition converts to local time and back.
    return call.function() == ScalarFunction.ADD || call.function() == ScalarFunction.SUBTRACT
        ? 2 * span
        : span;
  }

  private static double computeOffsetSpan(String zoneName) {
    try {
      IntSummaryStatistics offsets =
          TimeZones.parseZone(zoneName).getRules().getTransitions().stream()
              .flatMap(change -> Stream.of(change.getOffsetBefore(), change.getOffsetAfter()))
              .mapToInt(ZoneOffset::getTotalSeconds)
              .summaryStatistics();
      return offsets.getCount() == 0 ? 0 : offsets.getMax() - offsets.getMin();
    } catch (SqlException _) {
      // The call itself raises this error, if any row evaluates it.
      return MAX_SPAN_SECONDS;
    }
  }
}
