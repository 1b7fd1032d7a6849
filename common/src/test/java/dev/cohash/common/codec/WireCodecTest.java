package dev.cohash.common.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.memory.MemoryAccount;
import dev.cohash.common.memory.MemoryPool;
import dev.cohash.common.memory.QueryComputation;
import dev.cohash.common.plan.Call;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.vector.Batch;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class WireCodecTest {
  record Texts(List<String> values) {}

  @Test
  void encodesRandomMixturesOfSmallAndLargeValues() {
    for (int seed = 0; seed < 20; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      Texts texts =
          new Texts(
              IntStream.range(0, 100)
                  .mapToObj(
                      index ->
                          String.valueOf(index % 10)
                              .repeat(
                                  Math.max(0, (1 << random.nextInt(19)) + random.nextInt(-12, 2))))
                  .toList());

      assertThat(
              WireCodec.decodeValue(WireCodec.encodeValue(texts, Texts.class), Texts.class)
                  .equals(texts))
          .as("seed %d", seed)
          .isTrue();
    }
  }

  @Test
  void chargesALargeEncodingToItsQuery() {
    MemoryAccount memory = new MemoryPool(16 << 20).openAccount();
    IntFunction<byte[]> encoder =
        mebibytes ->
            QueryComputation.runComputation(
                memory,
                () ->
                    WireCodec.encodeValue(
                        new Texts(Collections.nCopies(mebibytes, "x".repeat(1 << 20))),
                        Texts.class));

    assertThat(encoder.apply(4)).hasSizeGreaterThan(4 << 20);
    assertThatThrownBy(() -> encoder.apply(12)).isInstanceOf(SqlException.class);
    assertThat(memory.getReservedBytes()).isZero();
  }

  private record Sample(
      boolean flag,
      int[][] matrix,
      long[] longs,
      double[] doubles,
      Map<Integer, Set<Long>> sets,
      @Nullable String text,
      TimeUnit unit) {}

  private static final Sample SAMPLE =
      new Sample(
          true,
          new int[][] {{}, {Integer.MIN_VALUE, -1, 0, 64, Integer.MAX_VALUE}},
          new long[] {Long.MIN_VALUE, Long.MAX_VALUE},
          new double[] {-0.0, 1.5, Double.NaN, Double.NEGATIVE_INFINITY},
          Map.of(1, Set.of(2L, 3L)),
          null,
          TimeUnit.DAYS);

  private static <T> T copyValue(T value, Class<T> type) {
    return WireCodec.decodeValue(WireCodec.encodeValue(value, type), type);
  }

  @Test
  void roundTripsBoundaryValues() {
    Sample copy = copyValue(SAMPLE, Sample.class);

    assertThat(copy)
        .usingRecursiveComparison()
        .withComparatorForType(Double::compare, Double.class)
        .isEqualTo(SAMPLE);
  }

  @Test
  void rejectsEveryTruncation() {
    byte[] bytes = WireCodec.encodeValue(SAMPLE, Sample.class);

    for (int length = 0; length < bytes.length; length++) {
      byte[] prefix = Arrays.copyOf(bytes, length);
      assertThatIllegalArgumentException()
          .isThrownBy(() -> WireCodec.decodeValue(prefix, Sample.class));
    }
  }

  @Test
  void decodesOrRejectsCorruptBytes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int trialIndex = 0; trialIndex < 20_000; trialIndex++) {
      byte[] bytes = WireCodec.encodeValue(SAMPLE, Sample.class);
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();

      Throwable failure = catchThrowable(() -> WireCodec.decodeValue(bytes, Sample.class));

      assertThat(failure == null || failure instanceof IllegalArgumentException)
          .as("trial %d: %s", trialIndex, failure)
          .isTrue();
    }
  }

  @Test
  void roundTripsFragment() {
    DataType money = DataType.createNumeric(12, 2);
    Variable price = new Variable(0, "price", money);
    PlanNode plan =
        new PlanNode.Filter(
            new PlanNode.Scan(1, List.of(0), List.of(price)),
            Call.createCall(
                DataType.BOOLEAN,
                ScalarFunction.IN,
                price,
                new Literal(money, new BigDecimal("1.50")),
                new Literal(money, null)));
    Table table =
        new Table(
            1,
            "products",
            List.of(new Column("price", money, true)),
            List.of(),
            List.of(),
            new Distribution.Replicated());
    Fragment fragment = new Fragment(plan, null, List.of(table), List.of());

    assertThat(copyValue(fragment, Fragment.class)).isEqualTo(fragment);
  }

  @Test
  void roundTripsEveryVectorEncoding() {
    List<DataType> types =
        List.of(
            DataType.DATE,
            DataType.DOUBLE,
            DataType.TEXT,
            DataType.createNumeric(38, 1),
            DataType.INTERVAL,
            DataType.createArray(DataType.BIGINT));
    List<List<Object>> rows =
        List.of(
            List.of(
                LocalDate.of(2026, 1, 2),
                0.5,
                "größe",
                new BigDecimal("0.1"),
                new Interval(1, 2, 3),
                Arrays.asList(1L, null)),
            Arrays.asList(new Object[types.size()]),
            List.of(
                LocalDate.of(1969, 1, 2),
                -1.0,
                "",
                new BigDecimal("123456789012345678901234.5"),
                new Interval(0, 0, -1),
                List.of()));

    Batch decoded = copyValue(Batch.fromRows(types, rows), Batch.class);

    assertThat(decoded.types()).isEqualTo(types);
    assertThat(decoded.toRows()).isEqualTo(rows);
  }
}
