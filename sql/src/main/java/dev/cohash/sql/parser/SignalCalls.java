package dev.cohash.sql.parser;

import dev.cohash.sql.statement.SessionSignal;
import dev.cohash.sql.syntax.Command;
import dev.cohash.sql.syntax.ParsedExpression;
import dev.cohash.sql.syntax.ParsedQuery;
import dev.cohash.sql.syntax.ParsedQuery.Select;
import dev.cohash.sql.syntax.ParsedQuery.SelectItem;
import dev.cohash.sql.syntax.TypeName;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Takes the calls of pg_cancel_backend and pg_terminate_backend out of a query. Expressions have no
 * side effects, so the query selects the process ids, and the session then signals them.
 */
final class SignalCalls {
  private SignalCalls() {}

  static Command buildQueryCommand(ParsedQuery query) {
    if (!(query.body() instanceof Select select)) {
      return new Command.Query(query);
    }
    Map<Integer, SessionSignal> signals = new HashMap<>();
    List<SelectItem> items = new ArrayList<>(select.items());
    for (int index = 0;
        index < items.size() && !(items.get(index).expression() instanceof ParsedExpression.Star);
        index++) {
      SelectItem item = items.get(index);
      for (SessionSignal signal : SessionSignal.values()) {
        if (item.expression() instanceof ParsedExpression.FunctionCall call
            && call.name().name().equals(signal.getFunctionName())
            && call.arguments().size() == 1
            && call.filter() == null
            && call.window() == null) {
          signals.put(index, signal);
          items.set(
              index,
              new SelectItem(
                  new ParsedExpression.Cast(
                      call.arguments().getFirst(), new TypeName("int4", List.of(), false)),
                  Objects.requireNonNullElse(item.alias(), signal.getFunctionName())));
        }
      }
    }
    if (signals.isEmpty()) {
      return new Command.Query(query);
    }
    Select body =
        new Select(
            select.distinct(),
            select.distinctOn(),
            items,
            select.from(),
            select.where(),
            select.groupingSets(),
            select.having(),
            select.windows());
    return new Command.SignalSessions(
        new ParsedQuery(query.commonTables(), body, query.orderBy(), query.limit(), query.offset()),
        signals);
  }
}
