package dev.cohash.common.codec;

import static com.google.common.base.Preconditions.checkArgument;

import dev.cohash.common.memory.TransientCharge;

/**
 * Serializes messages and fragments. Stored data uses {@link Cbor} instead. {@link TypeCodecs}
 * lists the supported types and their layouts.
 *
 * <p>A later build may add enum constants and subtypes, and append components to a record. An
 * appended component is nullable or primitive, and its default value (null, 0 or false) must mean
 * what the earlier build does. The earlier build decodes each value that uses no addition, skips
 * {@link Ignorable} components, and refuses every other value whole.
 */
public final class WireCodec {
  private WireCodec() {}

  /** Encodes {@code value}, which {@link #decodeValue} must read with the same {@code type}. */
  public static byte[] encodeValue(Object value, Class<?> type) {
    return encodeValue(value, TypeCodecs.getCodec(type));
  }

  static byte[] encodeValue(Object value, TypeCodec<Object> codec) {
    try (TransientCharge charge = new TransientCharge()) {
      WireWriter writer = new WireWriter(charge);
      codec.writeValue(writer, value);
      return writer.toBytes();
    }
  }

  /**
   * Decodes a value that any build of the same protocol version has encoded.
   *
   * @throws UnsupportedValueException if the value uses an addition of a later build
   * @throws IllegalArgumentException if {@code bytes} is not a value of {@code type}
   */
  public static <T> T decodeValue(byte[] bytes, Class<T> type) {
    return type.cast(decodeValue(bytes, TypeCodecs.getCodec(type)));
  }

  static Object decodeValue(byte[] bytes, TypeCodec<Object> codec) {
    WireReader reader = new WireReader(bytes);
    Object value = codec.readValue(reader);
    checkArgument(
        reader.getRemainingCount() == 0, "%s bytes follow the value", reader.getRemainingCount());
    return value;
  }

  /** Returns the name that identifies {@code type} between builds. It omits the package. */
  public static String getTypeName(Class<?> type) {
    return type.getName().substring(type.getName().lastIndexOf('.') + 1);
  }
}
