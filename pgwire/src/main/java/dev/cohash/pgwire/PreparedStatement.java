package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.format.BinaryFormat;
import dev.cohash.common.format.InputSettings;
import dev.cohash.common.format.TextFormat;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.PgType;
import dev.cohash.common.type.TypeKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The product of a Parse message.
 *
 * @param statement null for an empty query
 * @param declaredOids the client's parameter types, 0 where it left one to be inferred
 */
record PreparedStatement(@Nullable ClientStatement statement, List<Integer> declaredOids) {
  private static final int UNKNOWN_OID = 705;
  private static final int TYPICAL_BINARY_ELEMENT_BYTES = 8;
  private static final int BOXED_ELEMENT_BYTES = 48;

  /** Reads the rest of a Parse message, after the statement name. */
  static PreparedStatement parseStatement(
      FrontendMessage message,
      ClientSession session,
      Function<String, Optional<ClientStatement>> lookup,
      long receiptNanos) {
    String sql = message.readString();
    List<Integer> oids = new ArrayList<>();
    List<@Nullable DataType> types = new ArrayList<>();
    for (int remaining = message.readUnsignedShort(); remaining > 0; remaining--) {
      int oid = message.readInt();
      boolean inferred = oid == 0 || oid == UNKNOWN_OID;
      oids.add(inferred ? 0 : oid);
      types.add(
          inferred
              ? null
              : PgType.findDataType(oid)
                  .orElseThrow(
                      () ->
                          new SqlException(
                              SqlState.FEATURE_NOT_SUPPORTED,
                              "parameter $%d has the unsupported type oid %d"
                                  .formatted(oids.size(), oid))));
    }
    List<ClientStatement> statements = session.parseStatements(sql, types, receiptNanos);
    if (statements.size() > 1) {
      throw new SqlException(
          SqlState.SYNTAX_ERROR, "cannot insert multiple commands into a prepared statement");
    }
    statements.forEach(ClientStatement::checkTransactionStatus);
    statements.forEach(ClientStatement::fixLiteralSettings);
    return new PreparedStatement(
        statements.isEmpty() ? null : statements.getFirst().linkStatements(lookup), oids);
  }

  List<Integer> getParameterOids(long receiptNanos) {
    List<DataType> types = getParameterTypes(receiptNanos);
    return IntStream.range(0, types.size())
        .mapToObj(
            index ->
                index < declaredOids.size() && declaredOids.get(index) != 0
                    ? declaredOids.get(index)
                    : PgType.getTypeOid(types.get(index)))
        .toList();
  }

  /** Returns about the heap that the array elements of a Bind message take once they are boxed. */
  long estimateElementBytes(FrontendMessage message, long receiptNanos) {
    FrontendMessage copy = message.duplicateMessage();
    ValueFormats formats = ValueFormats.readFormats(copy);
    List<DataType> types = getParameterTypes(receiptNanos);
    if (copy.readUnsignedShort() != types.size()) {
      return 0; // readParameters reports it.
    }
    formats.checkValueCount(types.size());
    long elementCount = 0;
    for (int index = 0; index < types.size(); index++) {
      ByteBuffer bytes = copy.readValue();
      if (bytes != null && types.get(index).kind() == TypeKind.ARRAY) {
        elementCount +=
            formats.isBinary(index)
                ? bytes.limit() / TYPICAL_BINARY_ELEMENT_BYTES
                : IntStream.range(0, bytes.limit())
                    .filter(offset -> bytes.get(offset) == ',')
                    .count();
      }
    }
    return elementCount * BOXED_ELEMENT_BYTES;
  }

  /** Reads the parameter formats and values of a Bind message. */
  List<@Nullable Object> readParameters(
      FrontendMessage message, InputSettings settings, long receiptNanos) {
    ValueFormats formats = ValueFormats.readFormats(message);
    List<DataType> types = getParameterTypes(receiptNanos);
    int valueCount = message.readUnsignedShort();
    if (valueCount != types.size()) {
      throw new SqlException(
          SqlState.PROTOCOL_VIOLATION,
          "bind message supplies %d parameters, but the statement requires %d"
              .formatted(valueCount, types.size()));
    }
    formats.checkValueCount(valueCount);
    return statement == null
        ? List.of()
        : statement.decodeParameters(
            receiptNanos, () -> decodeValues(message, formats, types, settings));
  }

  private static List<@Nullable Object> decodeValues(
      FrontendMessage message, ValueFormats formats, List<DataType> types, InputSettings settings) {
    List<@Nullable Object> values = new ArrayList<>();
    for (DataType parameterType : types) {
      DataType type = PgType.getDecodingType(parameterType);
      ByteBuffer bytes = message.readValue();
      if (bytes == null) {
        values.add(null);
      } else if (formats.isBinary(values.size())) {
        values.add(BinaryFormat.decodeValue(type, bytes));
      } else {
        values.add(
            TextFormat.parseValue(
                type, BinaryFormat.decodeUtf8(bytes), settings.timeZone(), settings.dateOrder()));
      }
    }
    return values;
  }

  private List<DataType> getParameterTypes(long receiptNanos) {
    return statement == null ? List.of() : statement.getParameterTypes(receiptNanos);
  }
}
