import dev.cohash.common.codec.WireCodec;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Prints the mean bytes and CPU time of both codecs, for the messages in DIRECTORY/CLASS_NAME. */
public final class CodecBenchmark {
  interface Conversion<I, O> {
    O convertValue(I input) throws Exception;
  }

  record Codec(Conversion<Object, byte[]> encoder, Conversion<byte[], Object> decoder) {}

  private record Case(String name, Codec codec, List<Object> values, List<byte[]> encodings, double[][] micros) {}

  private static final int WARM_UP_ROUND_COUNT = 5;
  private static final int ROUND_COUNT = 5;
  private static final long ROUND_NANOS = 50_000_000;
  private static volatile Object sink;

  /** The arguments are DIRECTORY and the class names. */
  public static void main(String[] arguments) throws Exception {
    List<Case> cases = new ArrayList<>();
    for (String name : List.of(arguments).subList(1, arguments.length)) {
      Class<?> type = Class.forName(name);
      List<Object> values = new ArrayList<>();
      for (var file : Path.of(arguments[0], name).toFile().listFiles()) {
        values.add(WireCodec.decodeValue(Files.readAllBytes(file.toPath()), type));
      }
      Codec wire = new Codec(value -> WireCodec.encodeValue(value, type), bytes -> WireCodec.decodeValue(bytes, type));
      cases.add(createCase("WireCodec", wire, type, values));
      cases.add(createCase("Protobuf", Converters.getCodec(name), type, values));
    }
    for (int roundIndex = -WARM_UP_ROUND_COUNT; roundIndex < ROUND_COUNT; roundIndex++) {
      for (Case next : cases) {
        next.micros[0][Math.max(0, roundIndex)] = measureMicros(next.values, next.codec.encoder);
        next.micros[1][Math.max(0, roundIndex)] = measureMicros(next.encodings, next.codec.decoder);
      }
    }
    for (Case next : cases) {
      System.out.printf("%-30s count %4d bytes %7.0f", next.name, next.values.size(),
          next.encodings.stream().mapToInt(bytes -> bytes.length).average().orElseThrow());
      for (double[] micros : next.micros) {
        Arrays.sort(micros);
        System.out.printf("  %6.2f us (worst %6.2f)", micros[ROUND_COUNT / 2], micros[ROUND_COUNT - 1]);
      }
      System.out.println();
    }
  }

  private static Case createCase(String name, Codec codec, Class<?> type, List<Object> values) throws Exception {
    List<byte[]> encodings = new ArrayList<>();
    for (Object value : values) {
      encodings.add(codec.encoder.convertValue(value));
      Object copy = codec.decoder.convertValue(encodings.getLast());
      if (!Arrays.equals(WireCodec.encodeValue(copy, type), WireCodec.encodeValue(value, type))) {
        throw new AssertionError(name + " changed " + value);
      }
    }
    return new Case(type.getSimpleName() + " " + name, codec, values, encodings, new double[2][ROUND_COUNT]);
  }

  private static <I> double measureMicros(List<I> inputs, Conversion<I, ?> conversion) throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    long startNanos = threads.getCurrentThreadCpuTime();
    long count = 0;
    for (; threads.getCurrentThreadCpuTime() - startNanos < ROUND_NANOS; count += inputs.size()) {
      for (I input : inputs) {
        sink = conversion.convertValue(input);
      }
    }
    return (threads.getCurrentThreadCpuTime() - startNanos) / 1e3 / count;
  }
}
