package dev.cohash.common.codec;

/** Writes and reads the non-null values of one type. */
public interface TypeCodec<T> {
  void writeValue(WireWriter writer, T value);

  T readValue(WireReader reader);
}
