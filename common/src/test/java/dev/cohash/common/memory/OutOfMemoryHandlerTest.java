package dev.cohash.common.memory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.error.SqlException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case exhausts the heap of a JVM of its own, with each collector that servers use. */
final class OutOfMemoryHandlerTest {
  private static final int HEAP_MIB = 128;
  private static final AtomicReference<byte[]> LATEST_GARBAGE = new AtomicReference<>();

  enum Scenario {
    /** One array that is larger than the heap. */
    LARGE_ARRAY,
    /** Small arrays, without a checkpoint. */
    UNCHECKED_GROWTH,
    /** Arrays that fill only 3/4 of a region of G1, beside a thread that is not a query's. */
    CHECKED_GROWTH,
    /** Much garbage, and live data of 2/3 of the heap. */
    LARGE_QUERY,
    CONVERSION,
    OUTSIDE_QUERY,
    SHARED_UPDATE
  }

  @ParameterizedTest
  @CsvSource({
    "LARGE_ARRAY, 0, 54000 54000 54000",
    "UNCHECKED_GROWTH, 0, 54000 54000 54000",
    "CHECKED_GROWTH, 0, 54000 54000 54000",
    "LARGE_QUERY, 0, done done done",
    "CONVERSION, 0, done done done",
    "OUTSIDE_QUERY, 3, ''",
    "SHARED_UPDATE, 3, ''"
  })
  void failsOnlyQueries(Scenario scenario, int expectedStatus, String expectedOutput)
      throws IOException, InterruptedException {
    for (String collector : List.of("G1", "Serial")) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "--enable-native-access=ALL-UNNAMED",
                  "-Xmx%dm".formatted(HEAP_MIB),
                  "-XX:+Use%sGC".formatted(collector),
                  "-XX:NewRatio=3",
                  "-Xlog:disable",
                  "-cp",
                  System.getProperty("java.class.path"),
                  OutOfMemoryHandlerTest.class.getName(),
                  scenario.name())
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
      String description =
          collector + ": " + new String(process.getErrorStream().readAllBytes(), UTF_8);

      assertThat(process.waitFor()).as(description).isEqualTo(expectedStatus);
      assertThat(output).as(description).isEqualTo(expectedOutput);
    }
  }

  public static void main(String[] arguments) {
    OutOfMemoryHandler.installHandler();
    Scenario scenario = Scenario.valueOf(arguments[0]);
    if (scenario == Scenario.CHECKED_GROWTH) {
      Thread.ofPlatform().daemon().start(OutOfMemoryHandlerTest::allocateGarbage);
    }
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      try {
        runScenario(scenario);
        System.out.print("done ");
      } catch (SqlException error) {
        System.out.print(error.getSqlState().getCode() + " ");
      } catch (OutOfMemoryError _) {
        // As the handlers of libraries do.
        System.out.print("ignored ");
      }
    }
  }

  private static Object runScenario(Scenario scenario) {
    Supplier<Object> uncheckedGrowth = () -> retainArrays(1000, Integer.MAX_VALUE, () -> {});
    return switch (scenario) {
      case LARGE_ARRAY -> QueryComputation.runComputation(() -> new long[HEAP_MIB << 20]);
      case UNCHECKED_GROWTH -> QueryComputation.runComputation(uncheckedGrowth);
      case CHECKED_GROWTH ->
          QueryComputation.runComputation(
              () -> retainArrays(256 << 10, Integer.MAX_VALUE, QueryComputation::checkHeap));
      case LARGE_QUERY ->
          QueryComputation.runComputation(
              () -> {
                List<byte[]> arrays =
                    retainArrays(1000, (HEAP_MIB << 10) * 2 / 3, QueryComputation::checkHeap);
                for (int index = 0; index < 10 * arrays.size(); index++) {
                  QueryComputation.checkHeap();
                  arrays.set(index % arrays.size(), new byte[1000]);
                }
                return arrays.size();
              });
      case CONVERSION -> OutOfMemoryHandler.tryConversion(() -> new long[HEAP_MIB << 20]);
      case OUTSIDE_QUERY -> uncheckedGrowth.get();
      case SHARED_UPDATE ->
          QueryComputation.runComputation(
              () -> OutOfMemoryHandler.runSharedUpdate(uncheckedGrowth));
    };
  }

  private static List<byte[]> retainArrays(int arrayBytes, int arrayCount, Runnable checkpoint) {
    List<byte[]> arrays = new ArrayList<>();
    while (arrays.size() < arrayCount) {
      checkpoint.run();
      arrays.add(new byte[arrayBytes]);
    }
    return arrays;
  }

  private static void allocateGarbage() {

    while (!Thread.interrupted()) {
      LATEST_GARBAGE.set(new byte[10_000]);
    }
  }
}
