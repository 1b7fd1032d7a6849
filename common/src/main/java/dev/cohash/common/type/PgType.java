package dev.cohash.common.type;

import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/** The PostgreSQL types by which clients know each {@link DataType}. */
@SuppressWarnings("ImmutableEnumChecker") // DataType is an immutable record.
public enum PgType {
  BOOL("bool", 16, 1000, 1, DataType.BOOLEAN),
  INT2("int2", 21, 1005, 2, DataType.SMALLINT),
  INT4("int4", 23, 1007, 4, DataType.INTEGER),
  INT8("int8", 20, 1016, 8, DataType.BIGINT),
  NUMERIC("numeric", 1700, 1231, -1, DataType.NUMERIC),
  FLOAT4("float4", 700, 1021, 4, DataType.REAL),
  FLOAT8("float8", 701, 1022, 8, DataType.DOUBLE),
  TEXT("text", 25, 1009, -1, DataType.TEXT),
  VARCHAR("varchar", 1043, 1015, -1, DataType.createVarchar(DataType.UNSPECIFIED)),
  BPCHAR("bpchar", 1042, 1014, -1, DataType.createChar(DataType.UNSPECIFIED)),
  DATE("date", 1082, 1182, 4, DataType.DATE),
  TIMESTAMP("timestamp", 1114, 1115, 8, DataType.TIMESTAMP),
  TIMESTAMPTZ("timestamptz", 1184, 1185, 8, DataType.TIMESTAMPTZ),
  INTERVAL("interval", 1186, 1187, 16, DataType.INTERVAL),
  UUID("uuid", 2950, 2951, 16, DataType.UUID),
  TIME("time", 1083, 1183, 8, DataType.TIME),
  OID("oid", 26, 1028, 4, DataType.OID),
  // Catalog types, accepted from clients and represented by a type above.
  NAME("name", 19, 1003, 64, DataType.TEXT),
  CHAR("char", 18, 1002, 1, DataType.TEXT);

  private static final int INT2VECTOR_OID = 22;
  private static final int VARLENA_HEADER_BYTES = 4;

  private final String typeName;
  private final int oid;
  private final int arrayOid;
  private final int byteLength;
  private final DataType dataType;

  PgType(String typeName, int oid, int arrayOid, int byteLength, DataType dataType) {
    this.typeName = typeName;
    this.oid = oid;
    this.arrayOid = arrayOid;
    this.byteLength = byteLength;
    this.dataType = dataType;
  }

  public String getTypeName() {
    return typeName;
  }

  public int getOid() {
    return oid;
  }

  public int getArrayOid() {
    return arrayOid;
  }

  /** Returns {@code pg_type.typlen}: -1 for a variable length. */
  public int getByteLength() {
    return byteLength;
  }

  public DataType getDataType() {
    return dataType;
  }

  /** Returns the PostgreSQL type of {@code type}, or of its elements if it is an array. */
  public static PgType fromDataType(DataType type) {
    DataType scalar = Objects.requireNonNullElse(type.elementType(), type);
    if (scalar.equals(DataType.OID)) {
      return OID;
    }
    return Arrays.stream(values())
        .filter(candidate -> candidate.dataType.kind() == scalar.kind())
        .findFirst()
        .orElseThrow();
  }

  public static int getTypeOid(DataType type) {
    if (type.equals(DataType.INT2VECTOR)) {
      return INT2VECTOR_OID;
    }
    return type.kind() == TypeKind.ARRAY ? fromDataType(type).arrayOid : fromDataType(type).oid;
  }

  /** Returns the type in which to decode a parameter: a char keeps its spaces until it is bound. */
  public static DataType getDecodingType(DataType parameterType) {
    return parameterType.kind() == TypeKind.CHAR ? DataType.TEXT : parameterType;
  }

  /** Returns {@code pg_attribute.atttypmod}: -1 for a type without modifiers. */
  public static int getTypeModifier(DataType type) {
    if (type.precision() == DataType.UNSPECIFIED
        || !(type.kind() == TypeKind.NUMERIC || type.kind().isString())) {
      return -1;
    }
    return VARLENA_HEADER_BYTES
        + (type.kind() == TypeKind.NUMERIC
            ? (type.precision() << 16) | type.scale()
            : type.precision());
  }

  /** Reverses {@link #getTypeOid} and {@link #getTypeModifier}. */
  public static DataType decodeType(int oid, int typeModifier) {
    DataType type = findDataType(oid).orElseThrow();
    int modifier = typeModifier - VARLENA_HEADER_BYTES;
    if (modifier < 0) {
      return type;
    }
    return type.kind() == TypeKind.NUMERIC
        ? DataType.createNumeric(modifier >>> 16, modifier & 0xFFFF)
        : new DataType(type.kind(), modifier, 0, null);
  }

  public static Optional<DataType> findDataType(int oid) {
    for (PgType candidate : values()) {
      if (candidate.oid == oid) {
        return Optional.of(candidate.dataType);
      }
      if (candidate.arrayOid == oid) {
        return Optional.of(DataType.createArray(candidate.dataType));
      }
    }
    return Optional.empty();
  }
}
