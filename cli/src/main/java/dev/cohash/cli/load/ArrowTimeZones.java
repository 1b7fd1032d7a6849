package dev.cohash.cli.load;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.ZoneId;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import org.apache.arrow.flatbuf.Field;
import org.apache.arrow.flatbuf.Message;
import org.apache.arrow.flatbuf.Schema;
import org.apache.arrow.flatbuf.Timestamp;
import org.apache.arrow.flatbuf.Type;

/**
 * Reads the time zones of a Parquet file's columns. Parquet stores only instants; pandas, Polars
 * and other Arrow writers keep the zone in a serialized Arrow schema.
 */
final class ArrowTimeZones {
  private static final String METADATA_KEY = "ARROW:schema";

  /** Precedes the length of an Arrow message, since Arrow 0.15. */
  private static final int CONTINUATION_MARKER = -1;

  private ArrowTimeZones() {}

  /** Returns the zones by column name, or throws a RuntimeException if the schema is malformed. */
  static Map<String, ZoneId> readZones(Map<String, String> fileMetadata) {
    Map<String, ZoneId> zones = new HashMap<>();
    String encodedSchema = fileMetadata.get(METADATA_KEY);
    if (encodedSchema == null) {
      return zones;
    }
    ByteBuffer bytes =
        ByteBuffer.wrap(Base64.getMimeDecoder().decode(encodedSchema))
            .order(ByteOrder.LITTLE_ENDIAN);
    bytes.position(bytes.getInt(0) == CONTINUATION_MARKER ? 2 * Integer.BYTES : Integer.BYTES);
    Schema schema = (Schema) Message.getRootAsMessage(bytes.slice()).header(new Schema());
    for (int index = 0; index < schema.fieldsLength(); index++) {
      Field field = schema.fields(index);
      if (field.typeType() == Type.Timestamp) {
        String zoneName = ((Timestamp) field.type(new Timestamp())).timezone();
        if (zoneName != null && !zoneName.isEmpty()) {
          zones.put(field.name(), ZoneId.of(zoneName, ZoneId.SHORT_IDS));
        }
      }
    }
    return zones;
  }
}
