package dev.cohash.common.codec;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.expression.Call;
import dev.cohash.common.expression.Literal;
import dev.cohash.common.expression.ScalarFunction;
import dev.cohash.common.expression.Variable;
import dev.cohash.common.plan.Fragment;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.type.DataType;
import dev.cohash.common.type.Interval;
import dev.cohash.common.vector.Batch;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class CborTest {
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

    assertThat(Cbor.decodeValue(Cbor.encodeValue(fragment), Fragment.class)).isEqualTo(fragment);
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

    Batch decoded = Cbor.decodeValue(Cbor.encodeValue(Batch.fromRows(types, rows)), Batch.class);

    assertThat(decoded.types()).isEqualTo(types);
    assertThat(decoded.toRows()).isEqualTo(rows);
  }
}
