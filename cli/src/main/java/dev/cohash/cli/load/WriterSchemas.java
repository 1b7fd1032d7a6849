package dev.cohash.cli.load;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.KeyValue;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * The schemas that Arrow, pandas, Spark and Avro add to a Parquet footer. They record what
 * Parquet's own types cannot, such as a time zone, or that an integer counts periods.
 */
final class WriterSchemas {
  static final String SPARK_SCHEMA_KEY = "org.apache.spark.sql.parquet.row.metadata";

  private static final String ARROW_SCHEMA_KEY = "ARROW:schema";

  /** Precedes the length of an Arrow message, since Arrow 0.15. */
  private static final int CONTINUATION_MARKER = -1;

  /** The extension types whose values are those of their storage type. */
  private static final Set<String> TRANSPARENT_EXTENSIONS = Set.of("arrow.json", "arrow.uuid");

  /** A named index of pandas that only the footer holds. */
  record RangeIndex(String name, long start, long stop, long step) {}

  private final Map<String, String> unsupportedTypes = new HashMap<>();

  /** The types that are readable only if the Parquet column has a logical type too. */
  private final Map<String, String> logicalTypes = new HashMap<>();

  private final Map<String, String> zoneNames = new HashMap<>();
  private final Set<String> localTimestampNames = new HashSet<>();
  private final Set<String> prolepticNames = new HashSet<>();
  private @Nullable RangeIndex rangeIndex;

  /** Throws a RuntimeException if a schema in {@code footer} is malformed. */
  WriterSchemas(Map<String, String> footer) {
    String arrowSchema = footer.get(ARROW_SCHEMA_KEY);
    if (arrowSchema != null) {
      readArrowSchema(arrowSchema);
    }
    // Python writes NaN, which is not valid JSON, in the attributes of a data frame.
    JsonMapper mapper =
        JsonMapper.builder().enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS).build();
    readPandasSchema(mapper.readTree(footer.getOrDefault("pandas", "")), arrowSchema == null);
    readSparkSchema(mapper.readTree(footer.getOrDefault(SPARK_SCHEMA_KEY, "")));
    readAvroSchema(mapper.readTree(footer.getOrDefault("parquet.avro.schema", "")));
    readAvroSchema(mapper.readTree(footer.getOrDefault("avro.schema", "")));
  }

  /** Returns the writer's type of a column whose stored values are not its actual values. */
  Optional<String> findUnsupportedType(String columnName, boolean hasLogicalType) {
    return Optional.ofNullable(
        unsupportedTypes.getOrDefault(
            columnName, hasLogicalType ? null : logicalTypes.get(columnName)));
  }

  Optional<String> findZoneName(String columnName) {
    return Optional.ofNullable(zoneNames.get(columnName));
  }

  /** Returns whether a column has no time zone, even if its Parquet type is that of instants. */
  boolean isLocalTimestamp(String columnName) {
    return localTimestampNames.contains(columnName);
  }

  /** Returns whether a column is exempt from the file's {@link WriterCalendar}. */
  boolean isProleptic(String columnName) {
    return prolepticNames.contains(columnName);
  }

  /** A part of a data set repeats the index of the whole, which does not describe its rows. */
  Optional<RangeIndex> findRangeIndex(long rowCount) {
    return Optional.ofNullable(rangeIndex)
        .filter(
            index ->
                index.step != 0 && Math.ceilDiv(index.stop - index.start, index.step) == rowCount);
  }

  private void readArrowSchema(String encodedSchema) {
    ByteBuffer bytes =
        ByteBuffer.wrap(Base64.getMimeDecoder().decode(encodedSchema))
            .order(ByteOrder.LITTLE_ENDIAN);
    bytes.position(bytes.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(bytes.slice()).header(new Schema());
    for (int index = 0; index < schema.fieldsLength(); index++) {
      readArrowField(schema.fields(index));
    }
  }

  private void readArrowField(Field field) {
    switch (field.typeType()) {
      case Type.Date, Type.Decimal, Type.Duration, Type.Interval, Type.Time, Type.Timestamp ->
          logicalTypes.put(field.name(), "Arrow type " + Type.name(field.typeType()));
      default -> {}
    }
    if (field.typeType() == Type.Timestamp) {
      String zoneName = ((Timestamp) field.type(new Timestamp())).timezone();
      if (zoneName == null || zoneName.isEmpty()) {
        localTimestampNames.add(field.name());
      } else {
        zoneNames.put(field.name(), zoneName);
      }
    }
    for (int index = 0; index < field.customMetadataLength(); index++) {
      KeyValue entry = field.customMetadata(index);
      if (entry.key().equals("ARROW:extension:name")
          && !TRANSPARENT_EXTENSIONS.contains(entry.value())) {
        unsupportedTypes.put(field.name(), "Arrow extension type " + entry.value());
      }
    }
  }

  private void readPandasSchema(JsonNode schema, boolean readsZones) {
    for (JsonNode column : schema.path("columns")) {
      String name =
          column.path(column.hasNonNull("field_name") ? "field_name" : "name").asString("");
      String type = column.path("numpy_type").asString("");
      JsonNode zoneName = column.path("metadata").path("timezone");
      if (type.matches("(period|timedelta64|datetime64).*")) {
        logicalTypes.put(name, "pandas type " + type);
      }
      if (readsZones && zoneName.isString()) {
        zoneNames.put(name, zoneName.asString(""));
      } else if (readsZones && type.matches("datetime64\\[\\w+]")) {
        localTimestampNames.add(name);
      }
    }
    for (JsonNode index : schema.path("index_columns")) {
      if (index.path("kind").asString("").equals("range") && index.path("name").isString()) {
        rangeIndex =
            new RangeIndex(
                index.path("name").asString(""),
                index.path("start").asLong(),
                index.path("stop").asLong(),
                index.path("step").asLong());
      }
    }
  }

  private void readSparkSchema(JsonNode schema) {
    for (JsonNode field : schema.path("fields")) {
      String name = field.path("name").asString("");
      JsonNode type = field.path("type");
      String typeName = (type.isObject() ? type.path("type") : type).asString("");
      if (typeName.startsWith("interval") || typeName.equals("udt")) {
        unsupportedTypes.put(name, "Spark type " + typeName);
      } else if (typeName.matches("(date|time|decimal).*")) {
        logicalTypes.put(name, "Spark type " + typeName);
      }
      if (typeName.equals("timestamp_ntz")) {
        prolepticNames.add(name);
      }
    }
  }

  private void readAvroSchema(JsonNode schema) {
    for (JsonNode field : schema.path("fields")) {
      // Kafka Connect and Debezium name their date and time types in "connect.name".
      for (String key : new String[] {"connect.name", "logicalType"}) {
        JsonNode typeName = field.path("type").findPath(key);
        if (typeName.isString()) {
          logicalTypes.put(field.path("name").asString(""), "Avro type " + typeName.asString(""));
        }
      }
    }
  }
}
