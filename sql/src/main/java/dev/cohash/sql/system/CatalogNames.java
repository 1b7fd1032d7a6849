package dev.cohash.sql.system;

import static dev.cohash.common.plan.Call.createCall;
import static dev.cohash.sql.syntax.Errors.createError;
import static dev.cohash.sql.type.Constants.createText;

import com.google.common.primitives.Longs;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.Schema;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.PgType;
import dev.cohash.sql.parser.Tokens;
import dev.cohash.sql.type.ObjectNames;
import dev.cohash.sql.type.PseudoTypes;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Converts between object names and ids, with lookup tables that become array literals. */
public final class CatalogNames implements ObjectNames {
  /** The types that only functions return, which clients name when they list functions. */
  private static final Map<Long, String> RESULT_TYPE_NAMES =
      Map.of(2249L, "record", 2278L, "void", 2279L, "trigger");

  private final SystemCatalog catalog;
  private final RelationConstants constants;

  /** For names that a view does not store. */
  public CatalogNames(SystemCatalog catalog) {
    this(catalog, new RelationConstants(catalog));
  }

  public CatalogNames(SystemCatalog catalog, RelationConstants constants) {
    this.catalog = catalog;
    this.constants = constants;
  }

  /** Returns an expression for the value that {@code table} has for {@code key}, or NULL. */
  public static Expression createLookup(Expression key, DataType valueType, Map<?, ?> table) {
    if (key instanceof Literal(_, Object constant)) {
      return new Literal(valueType, constant == null ? null : table.get(constant));
    }
    Literal keys =
        new Literal(
            DataType.createArray(key.type().kind().isText() ? DataType.TEXT : DataType.BIGINT),
            List.copyOf(table.keySet()));
    return createCall(
        valueType,
        ScalarFunction.ARRAY_SUBSCRIPT,
        new Literal(DataType.createArray(valueType), List.copyOf(table.values())),
        createCall(DataType.INTEGER, ScalarFunction.ARRAY_POSITION, keys, key));
  }

  @Override
  public Expression createName(Expression reference) {
    return createLookup(reference, DataType.TEXT, getNames(reference.type()));
  }

  @Override
  public Expression createReference(Expression name, DataType referenceType) {
    return referenceType.equals(PseudoTypes.REGCLASS) && name instanceof Literal(_, String text)
        ? constants.resolveConstant(text, () -> (Literal) resolveName(name, referenceType))
        : resolveName(name, referenceType);
  }

  private Expression resolveName(Expression name, DataType referenceType) {
    Expression reference =
        findReference(
            name,
            referenceType,
            name instanceof Literal ? catalog::listConstantNames : catalog::listVisibleNames);
    if (name instanceof Literal(_, String text)
        && reference.equals(new Literal(referenceType, null))) {
      Long oid = Longs.tryParse(text);
      if (oid != null) {
        return new Literal(referenceType, oid);
      }
      if (referenceType.equals(PseudoTypes.REGNAMESPACE)) {
        throw Schema.createUndefinedError(text);
      }
      throw referenceType.equals(PseudoTypes.REGCLASS)
          ? createError(SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist", text)
          : createError(SqlState.UNDEFINED_OBJECT, "object \"%s\" does not exist", text);
    }
    return reference;
  }

  /** Like {@link #createReference}, but NULL if there is no such object. */
  public Expression findReference(Expression name, DataType referenceType) {
    return findReference(name, referenceType, catalog::listVisibleNames);
  }

  private Expression findReference(
      Expression name, DataType referenceType, Supplier<Set<RelationName>> visibility) {
    Map<String, Long> oids = new HashMap<>();
    if (referenceType.equals(PseudoTypes.REGCLASS)) {
      Set<RelationName> visibleNames = visibility.get();
      for (Relation relation : catalog.getRelations()) {
        for (String spelling : getSpellings(relation.name().localName())) {
          getSpellings(relation.name().schemaName())
              .forEach(schema -> oids.put(schema + "." + spelling, relation.oid()));
          if (visibleNames.contains(relation.name())) {
            oids.putIfAbsent(spelling, relation.oid());
          }
        }
      }
    } else {
      getNames(referenceType).forEach((oid, text) -> oids.put(text, oid));
    }
    if (referenceType.equals(PseudoTypes.REGTYPE)) {
      for (PgType type : PgType.values()) {
        oids.put(type.getTypeName(), (long) type.getOid());
        oids.put("_" + type.getTypeName(), (long) type.getArrayOid());
      }
    }
    if (referenceType.equals(PseudoTypes.REGTYPE) || referenceType.equals(PseudoTypes.REGPROC)) {
      Map.copyOf(oids).forEach((text, oid) -> oids.put(Schema.SYSTEM + "." + text, oid));
    }
    return createLookup(
        name instanceof Literal(_, String text) && !text.contains("\"")
            ? createText(text.toLowerCase(Locale.ROOT))
            : name,
        referenceType,
        oids);
  }

  static List<String> getSpellings(String name) {
    return List.of(name, '"' + name.replace("\"", "\"\"") + '"');
  }

  private Map<Long, String> getNames(DataType referenceType) {
    Map<Long, String> names = new TreeMap<>();
    if (referenceType.equals(PseudoTypes.REGCLASS)) {
      Set<RelationName> visibleNames = catalog.listVisibleNames();
      for (Relation item : catalog.getRelations()) {
        names.put(
            item.oid(), Definitions.quoteName(item.name(), visibleNames.contains(item.name())));
      }
    } else if (referenceType.equals(PseudoTypes.REGNAMESPACE)) {
      catalog.getSchemaOids().forEach((name, oid) -> names.put(oid, Tokens.quoteName(name)));
    } else if (referenceType.equals(PseudoTypes.REGPROC)) {
      TypeFunctions.NAMES.forEach(name -> names.put(TypeFunctions.getOid(name), name));
    } else {
      names.putAll(RESULT_TYPE_NAMES);
      for (PgType type : PgType.values()) {
        String name =
            PgType.fromDataType(type.getDataType()) == type
                ? type.getDataType().toString()
                : type.getTypeName();
        names.put((long) type.getOid(), name);
        names.put((long) type.getArrayOid(), name + "[]");
      }
    }
    return names;
  }
}
