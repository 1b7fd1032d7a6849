package dev.cohash.common.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The codecs of boxed primitives, strings and primitive arrays. */
final class BasicCodecs {
  private record BasicCodec<T>(BiConsumer<WireWriter, T> encoder, Function<WireReader, T> decoder)
      implements TypeCodec<T> {
    @Override
    public void writeValue(WireWriter writer, T value) {
      encoder.accept(writer, value);
    }

    @Override
    public T readValue(WireReader reader) {
      return decoder.apply(reader);
    }
  }

  private static final Map<Class<?>, TypeCodec<?>> CODECS =
      Map.of(
          Boolean.class,
          new BasicCodec<Boolean>(
              (writer, value) -> writer.writeInt(value ? 1 : 0),
              reader -> reader.readIndex(2) == 1),
          Integer.class,
          new BasicCodec<Integer>(WireWriter::writeInt, WireReader::readInt),
          Long.class,
          new BasicCodec<Long>(WireWriter::writeLong, WireReader::readLong),
          Double.class,
          new BasicCodec<Double>(BasicCodecs::writeDouble, BasicCodecs::readDouble),
          String.class,
          new BasicCodec<String>(
              (writer, value) -> writer.writeBytes(value.getBytes(UTF_8)),
              reader -> new String(reader.readBytes(), UTF_8)),
          byte[].class,
          new BasicCodec<byte[]>(WireWriter::writeBytes, WireReader::readBytes),
          int[].class,
          new BasicCodec<int[]>(WireWriter::writeInts, WireReader::readInts),
          long[].class,
          new BasicCodec<long[]>(BasicCodecs::writeLongs, BasicCodecs::readLongs),
          double[].class,
          new BasicCodec<double[]>(BasicCodecs::writeDoubles, BasicCodecs::readDoubles));

  private BasicCodecs() {}

  static TypeCodec<?> getCodec(Class<?> type) {
    TypeCodec<?> codec = CODECS.get(type);
    if (codec == null) {
      throw new IllegalArgumentException(type + " has no wire encoding");
    }
    return codec;
  }

  /** Reverses the bytes, because the low bytes of a round number are zero. */
  private static void writeDouble(WireWriter writer, double value) {
    writer.writeLong(Long.reverseBytes(Double.doubleToRawLongBits(value)));
  }

  private static double readDouble(WireReader reader) {
    return Double.longBitsToDouble(Long.reverseBytes(reader.readLong()));
  }

  private static void writeLongs(WireWriter writer, long[] values) {
    writer.writeInt(values.length);
    for (long value : values) {
      writer.writeLong(value);
    }
  }

  private static long[] readLongs(WireReader reader) {
    long[] values = new long[reader.readCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = reader.readLong();
    }
    return values;
  }

  private static void writeDoubles(WireWriter writer, double[] values) {
    writer.writeInt(values.length);
    for (double value : values) {
      writeDouble(writer, value);
    }
  }

  private static double[] readDoubles(WireReader reader) {
    double[] values = new double[reader.readCount()];
    for (int index = 0; index < values.length; index++) {
      values[index] = readDouble(reader);
    }
    return values;
  }
}
