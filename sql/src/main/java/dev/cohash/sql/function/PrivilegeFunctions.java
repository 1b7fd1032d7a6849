package dev.cohash.sql.function;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.common.type.DataType.BIGINT;
import static dev.cohash.common.type.DataType.TEXT;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.type.Constants.createText;

import com.google.common.base.Ascii;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.ObjectArrays;
import dev.cohash.common.access.Authorizer;
import dev.cohash.common.access.Requirement;
import dev.cohash.common.catalog.Acl;
import dev.cohash.common.catalog.Permission;
import dev.cohash.common.catalog.Privilege;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Role;
import dev.cohash.common.catalog.RoleGraph;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.function.PredicateTable.Argument;
import dev.cohash.sql.system.CatalogNames;
import dev.cohash.sql.system.Relation;
import dev.cohash.sql.system.SystemCatalog;
import dev.cohash.sql.type.PseudoTypes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The access privilege inquiry functions. Each takes an optional role, an object and privileges.
 */
final class PrivilegeFunctions {
  private static final String OPTION_SUFFIX = " WITH GRANT OPTION";

  private static final Long DATABASE_OID = 5L;

  private PrivilegeFunctions() {}

  /** One item of a privilege argument. The result is true if any item holds. */
  private record Inquiry(String privilegeName, boolean withOption) {}

  /** What a function asks about: an object, or one of its columns. */
  private record Subject(Securable object, @Nullable Integer columnIndex) {}

  static void addOverloads(Overloads table) {
    for (DataType object : List.of(TEXT, BIGINT)) {
      addForms(table, "pg_has_role", PrivilegeFunctions::checkRole, object, TEXT);
      addForms(table, "has_database_privilege", PrivilegeFunctions::checkDatabase, object, TEXT);
      addForms(table, "has_schema_privilege", PrivilegeFunctions::checkSchema, object, TEXT);
      addForms(table, "has_table_privilege", PrivilegeFunctions::checkRelation, object, TEXT);
      addForms(table, "has_any_column_privilege", PrivilegeFunctions::checkAnyColumn, object, TEXT);
      for (DataType column : List.of(TEXT, BIGINT)) {
        addForms(
            table, "has_column_privilege", PrivilegeFunctions::checkColumn, object, column, TEXT);
      }
    }
  }

  /**
   * {@code function} gets a role before {@code types}: the current one, unless a call names one.
   */
  private static void addForms(
      Overloads table, String name, Overloads.Implementation function, DataType... types) {
    table.addOverload(
        name,
        (arguments, context) ->
            function.createExpression(
                ImmutableList.<Expression>builder()
                    .add(createText(context.session().readUserName(false)))
                    .addAll(arguments)
                    .build(),
                context),
        types);
    table.addOverload(name, function, ObjectArrays.concat(TEXT, types));
    table.addOverload(name, function, ObjectArrays.concat(BIGINT, types));
  }

  private static Expression checkDatabase(List<Expression> arguments, FunctionContext context) {
    Expression database = arguments.get(1);
    Object key = database.type().kind().isString() ? BindContext.DATABASE_NAME : DATABASE_OID;
    return checkSubjects(
        arguments,
        context,
        Argument.fromKey(
            database, Map.of(key, List.of(new Subject(new Securable.OfDatabase(), null)))),
        Privilege.OF_DATABASE);
  }

  private static Expression checkSchema(List<Expression> arguments, FunctionContext context) {
    Expression schema = arguments.get(1);
    Map<Object, List<Subject>> subjects = new HashMap<>();
    context
        .systemCatalog()
        .getSchemaOids()
        .forEach(
            (name, oid) ->
                subjects.put(
                    schema.type().kind().isString() ? name : oid,
                    List.of(new Subject(new Securable.OfSchema(name), null))));
    if (schema instanceof Literal(_, String name) && !subjects.containsKey(name)) {
      throw Schema.createUndefinedError(name);
    }
    return checkSubjects(
        arguments, context, Argument.fromKey(schema, subjects), Privilege.OF_SCHEMA);
  }

  private static Expression checkRelation(List<Expression> arguments, FunctionContext context) {
    Map<Long, List<Subject>> subjects =
        context.systemCatalog().getRelations().stream()
            .collect(
                Collectors.toMap(
                    Relation::oid, item -> List.of(new Subject(item.getSecurable(), null))));
    return checkSubjects(
        arguments,
        context,
        Argument.fromKey(readRelationOid(arguments.get(1), context), subjects),
        Privilege.OF_RELATION);
  }

  private static Expression checkAnyColumn(List<Expression> arguments, FunctionContext context) {
    Map<Long, List<Subject>> subjects =
        context.systemCatalog().getRelations().stream()
            .collect(
                Collectors.toMap(
                    Relation::oid,
                    item ->
                        item.streamColumnIndexes()
                            .mapToObj(index -> new Subject(item.getSecurable(), index))
                            .toList()));
    return checkSubjects(
        arguments,
        context,
        Argument.fromKey(readRelationOid(arguments.get(1), context), subjects),
        Privilege.OF_COLUMN);
  }

  private static Expression checkColumn(List<Expression> arguments, FunctionContext context) {
    Expression oid = readRelationOid(arguments.get(1), context);
    Expression column = arguments.get(2);
    Map<String, List<Subject>> subjects = new HashMap<>();
    for (Relation item :
        Argument.fromKey(
                oid, Maps.uniqueIndex(context.systemCatalog().getRelations(), Relation::oid))
            .values()) {
      item.streamColumnIndexes()
          .forEach(
              index ->
                  subjects.put(
                      item.oid()
                          + "."
                          + (column.type().kind().isString()
                              ? item.columns().get(index).name()
                              : index + 1),
                      List.of(new Subject(item.getSecurable(), index))));
    }
    if (oid instanceof Literal(_, Long constant)
        && column instanceof Literal(_, String name)
        && !subjects.containsKey(constant + "." + name)) {
      throw createError(SqlState.UNDEFINED_COLUMN, "column \"%s\" does not exist", name);
    }
    return checkSubjects(
        arguments,
        context,
        Argument.fromKey(CatalogFunctions.concatenateParts(oid, createText("."), column), subjects),
        Privilege.OF_COLUMN);
  }

  private static Expression readRelationOid(Expression relation, FunctionContext context) {
    return relation.type().kind().isString()
        ? new CatalogNames(context.systemCatalog()).createReference(relation, PseudoTypes.REGCLASS)
        : relation;
  }

  /** The result is true if the role has any of the privileges on any of {@code subjects}. */
  private static Expression checkSubjects(
      List<Expression> arguments,
      FunctionContext context,
      Argument<List<Subject>> subjects,
      List<Privilege> privileges) {
    Authorizer authorizer = context.systemCatalog().getAuthorizer();
    return PredicateTable.createTest(
        arguments.getFirst().equals(createText(Role.PUBLIC.name()))
            ? Argument.fromConstant(Role.PUBLIC)
            : readRole(arguments.getFirst(), context),
        subjects,
        readInquiries(arguments.getLast(), Lists.transform(privileges, Privilege::name)),
        (role, items, inquiries) ->
            items.stream()
                .anyMatch(
                    item ->
                        inquiries.stream()
                            .anyMatch(inquiry -> hasPrivilege(authorizer, role, item, inquiry))));
  }

  private static boolean hasPrivilege(
      Authorizer authorizer, Role role, Subject subject, Inquiry inquiry) {
    Privilege privilege = Privilege.valueOf(inquiry.privilegeName());
    Permission permission = new Permission(subject.object(), privilege, subject.columnIndex());
    Acl acl = authorizer.findAcl(subject.object()).orElse(null);
    if (acl == null) {
      return role.isSuperuser()
          || (subject.object() instanceof Securable.OfRelation(RelationName name)
              && name.isTemporary())
          || (!inquiry.withOption()
              && (privilege == Privilege.SELECT || privilege == Privilege.USAGE));
    }
    return inquiry.withOption()
        ? authorizer.findGrantorId(role, acl, permission).isPresent()
        : authorizer.isSatisfied(role, new Requirement.Granted(permission));
  }

  private static Expression checkRole(List<Expression> arguments, FunctionContext context) {
    RoleGraph roles = context.systemCatalog().getRoleGraph();
    return PredicateTable.createTest(
        readRole(arguments.getFirst(), context),
        readRole(arguments.get(1), context),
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
      for (String spelling : List.of(name, name.replace("TEMPORARY", "TEMP"))) {
        inquiriesByText.put(spelling, List.of(new Inquiry(name, false)));
        inquiriesByText.put(spelling + OPTION_SUFFIX, List.of(new Inquiry(name, true)));
      }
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
