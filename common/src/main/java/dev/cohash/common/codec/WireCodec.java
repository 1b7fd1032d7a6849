package dev.cohash.common.codec;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * Serializes messages and fragments by position, without names. Both sides must have the same
 * classes, so it is not for stored data, which uses {@link Cbor}. See journal/fixed-costs.md.
 *
 * <p>A value starts with a 32-bit fingerprint of its declared type's schema. {@link TypeCodecs}
 * lists the supported types and their layouts.
 */
public final class WireCodec {
  private WireCodec() {}

  /** Encodes {@code value}, which {@link #decodeValue} must read with the same {@code type}. */
  public static byte[] encodeValue(Object value, Class<?> type) {
    WireWriter writer = new WireWriter();
    writer.writeInt(SchemaFingerprints.getFingerprint(type));
    TypeCodecs.getCodec(type).writeValue(writer, value);
    return writer.toBytes();
  }

  /** Throws {@link IllegalArgumentException} if {@code bytes} is not a value of {@code type}. */
  public static <T> T decodeValue(byte[] bytes, Class<T> type) {
    WireReader reader = new WireReader(bytes);
    int fingerprint = reader.readInt();
    int expectedFingerprint = SchemaFingerprints.getFingerprint(type);
    if (fingerprint != expectedFingerprint) {
      throw new IllegalArgumentException(
          "the schema fingerprint of %s is %08x, not %08x; all processes must run the same release"
              .formatted(type.getSimpleName(), fingerprint, expectedFingerprint));
    }
    T value = type.cast(TypeCodecs.getCodec(type).readValue(reader));
    checkArgument(
        reader.getRemainingCount() == 0, "%s bytes follow the value", reader.getRemainingCount());
    return value;
  }
}
