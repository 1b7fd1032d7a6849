package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BIGINT;
import static dev.cohash.common.type.DataType.TEXT;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.type.Constants.createText;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.function.PredicateTable.Argument;
import dev.cohash.sql.system.SystemCatalog;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The access privilege inquiry functions. Each takes an optional role, an object and privileges.
 */
final class PrivilegeFunctions {
  private static final String OPTION_SUFFIX = " WITH GRANT OPTION";

  private PrivilegeFunctions() {}

  /** One item of a privilege argument. The result is true if any item holds. */
  private record Inquiry(String privilegeName, boolean withOption) {}

  static void addOverloads(Overloads table) {
    for (DataType object : List.of(TEXT, BIGINT)) {
      table.addOverload("pg_has_role", PrivilegeFunctions::checkRole, object, TEXT);
      for (DataType role : List.of(TEXT, BIGINT)) {
        table.addOverload("pg_has_role", PrivilegeFunctions::checkRole, role, object, TEXT);
      }
    }
  }

  private static Expression checkRole(List<Expression> arguments, FunctionContext context) {
    RoleGraph roles = context.systemCatalog().getRoleGraph();
    return PredicateTable.createTest(
        readRole(
            arguments.size() == 3 ? arguments.getFirst() : createText(context.session().userName()),
            context),
        readRole(arguments.get(arguments.size() - 2), context),
        readInquiries(arguments.getLast(), List.of("MEMBER", "USAGE")),
        (role, group, inquiries) ->
            inquiries.stream().anyMatch(inquiry -> hasRole(roles, role, group, inquiry)));
  }

  private static boolean hasRole(RoleGraph roles, Role role, Role group, Inquiry inquiry) {
    if (inquiry.withOption()) {
      return roles.hasAdminOption(role, group);
    }
    return inquiry.privilegeName().equals("MEMBER")
        ? roles.canActAs(role, group)
        : roles.hasPrivilegesOf(role, group.id());
  }

  private static Argument<Role> readRole(Expression role, FunctionContext context) {
    SystemCatalog catalog = context.systemCatalog();
    if (role instanceof Literal(_, String name)) {
      return Argument.fromConstant(catalog.getRoleGraph().getRole(name));
    }
    return Argument.fromKey(
        role,
        role.type().kind().isString()
            ? Maps.uniqueIndex(catalog.getRoles().values(), Role::name)
            : catalog.getRoles());
  }

  /** Only a constant may be a list of privileges. */
  private static Argument<List<Inquiry>> readInquiries(
      Expression privileges, List<String> privilegeNames) {
    Map<String, List<Inquiry>> inquiriesByText = new LinkedHashMap<>();
    for (String name : privilegeNames) {
      inquiriesByText.put(name, List.of(new Inquiry(name, false)));
      inquiriesByText.put(name + OPTION_SUFFIX, List.of(new Inquiry(name, true)));
    }
    if (!(privileges instanceof Literal(_, String text))) {
      return Argument.fromKey(createCall(TEXT, ScalarFunction.UPPER, privileges), inquiriesByText);
    }
    List<Inquiry> inquiries = new ArrayList<>();
    for (String item : Splitter.on(',').trimResults().split(text)) {
      List<Inquiry> found =
          inquiriesByText.get(Ascii.toUpperCase(item).replace(" WITH ADMIN OPTION", OPTION_SUFFIX));
      if (found == null) {
        throw createError(
            SqlState.INVALID_PARAMETER_VALUE, "unrecognized privilege type: \"%s\"", item);
      }
      inquiries.addAll(found);
    }
    return Argument.fromConstant(inquiries);
  }
}
