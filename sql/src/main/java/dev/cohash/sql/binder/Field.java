package dev.cohash.sql.binder;

import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.syntax.Errors.createUnsupportedError;

import com.google.common.collect.Lists;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.ColumnRole;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Variable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** A named column of a query or of a FROM item. Only a statement's result may have roles. */
record Field(String name, Expression value, ColumnRole role) {
  Field(String name, Expression value) {
    this(name, value, ColumnRole.VALUE);
  }

  /** Returns the role that the function {@code functionName}, such as cohash_low, selects. */
  static Optional<ColumnRole> findRole(String functionName) {
    return Arrays.stream(ColumnRole.values())
        .filter(role -> role != ColumnRole.VALUE && role.getFunctionName().equals(functionName))
        .findFirst();
  }

  static SqlException createRoleError(ColumnRole role) {
    return createUnsupportedError(
        "this use of " + role.getFunctionName(),
        "It must be a whole select item of the outermost query, and cannot be a sort key.");
  }

  /** Returns {@code value} for use by an enclosing query. */
  Expression getPlainValue() {
    if (role != ColumnRole.VALUE) {
      throw createRoleError(role);
    }
    return value;
  }

  static List<Field> fromVariables(List<Variable> variables) {
    return variables.stream().map(variable -> new Field(variable.name(), variable)).toList();
  }

  /** Returns the fields by which expressions read the {@code columns} of a table. */
  static List<Field> fromColumns(List<Variable> columns) {
    return columns.stream()
        .map(column -> new Field(column.name(), PaddingRestorer.removePadding(column)))
        .toList();
  }

  static List<Expression> getValues(List<Field> fields) {
    return Lists.transform(fields, Field::value);
  }

  /** Gives the first of {@code fields} the {@code names} that {@code owner} lists for them. */
  static List<Field> renameFields(List<Field> fields, List<String> names, String owner) {
    if (names.size() > fields.size()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "%s has %d columns available but %d columns specified",
          owner,
          fields.size(),
          names.size());
    }
    List<Field> renamed = new ArrayList<>(fields);
    for (int index = 0; index < names.size(); index++) {
      renamed.set(index, new Field(names.get(index), fields.get(index).getPlainValue()));
    }
    return renamed;
  }

  Field replaceValue(Expression newValue) {
    return new Field(name, newValue, role);
  }
}
