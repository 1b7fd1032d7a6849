package dev.cohash.sql;

import dev.cohash.common.type.DataType;
import dev.cohash.sql.statement.Statement;
import java.util.List;

/**
 * The shape of a prepared statement.
 *
 * @param statement bound with NULL for every parameter; it gives the result columns and must not be
 *     executed
 */
public record StatementDescription(List<DataType> parameterTypes, Statement statement) {}
