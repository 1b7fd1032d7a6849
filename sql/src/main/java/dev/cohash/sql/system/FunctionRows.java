package dev.cohash.sql.system;

import com.google.common.collect.Streams;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.catalog.Securable;
import dev.cohash.common.catalog.SqlFunction;
import dev.cohash.common.type.PgType;
import dev.cohash.common.type.TypeKind;
import dev.cohash.sql.context.BindContext;
import dev.cohash.sql.parser.Tokens;
import dev.cohash.sql.type.Types;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes the SQL functions, in pg_proc and information_schema.routines. */
public record FunctionRows(SystemCatalog catalog) {
  private static final long FIRST_FUNCTION_OID = 1_800_000_000;

  public Map<Long, SqlFunction> listFunctionsByOid() {
    Map<Long, SqlFunction> functions = new LinkedHashMap<>();
    for (Schema schema : catalog.getSession().catalog().schemas()) {
      schema
          .functions()
          .forEach(function -> functions.put(FIRST_FUNCTION_OID + functions.size(), function));
    }
    return functions;
  }

  /** Returns the text of {@code pg_get_function_arguments}. */
  public static String formatParameters(SqlFunction function) {
    return Streams.zip(
            function.parameterNames().stream(),
            function.signature().parameterTypes().stream(),
            (name, type) ->
                (name.isEmpty() ? "" : Tokens.quoteName(name) + " ") + Types.describeType(type))
        .collect(Collectors.joining(", "));
  }

  Stream<Row> streamRows() {
    return listFunctionsByOid().entrySet().stream()
        .map(entry -> describeFunction(entry.getKey(), entry.getValue()));
  }

  private Row describeFunction(long oid, SqlFunction function) {
    RelationName name = function.getName();
    SqlFunction.Signature signature = function.signature();
    return new Row()
        .setValue("oid", oid)
        .setValue("proname routine_name", name.localName())
        .setValue("pronamespace", catalog.getSchemaOids().get(name.schemaName()))
        .setValue(
            "proowner", new AclRows(catalog).getOwnerOid(new Securable.OfSchema(name.schemaName())))
        .setValue("prokind", "f")
        .setValue("prosecdef proretset", false)
        .setValue("proisstrict", function.isStrict())
        .setValue("provolatile proparallel", "s")
        .setValue("pronargs", signature.parameterTypes().size())
        .setValue("prorettype", PgType.getTypeOid(signature.returnType()))
        .setValue(
            "proargtypes",
            signature.parameterTypes().stream()
                .map(type -> (long) PgType.getTypeOid(type))
                .toList())
        .setValue(
            "proargnames",
            function.parameterNames().stream().allMatch(String::isEmpty)
                ? null
                : function.parameterNames())
        .setValue("prosrc", function.bodySql())
        .setValue("specific_catalog routine_catalog", BindContext.DATABASE_NAME)
        .setValue("specific_schema routine_schema", name.schemaName())
        .setValue("specific_name", name.localName() + "_" + oid)
        .setValue("routine_type", "FUNCTION")
        .setValue(
            "data_type",
            signature.returnType().kind() == TypeKind.ARRAY
                ? "ARRAY"
                : signature.returnType().kind().getSqlName());
  }
}
