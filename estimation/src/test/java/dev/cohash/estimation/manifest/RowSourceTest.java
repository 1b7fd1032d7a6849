package dev.cohash.estimation.manifest;

import static dev.cohash.estimation.bounds.value.DoubleExpressions.createQuotient;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isEqual;
import static dev.cohash.estimation.bounds.value.DoubleExpressions.isLess;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.ColumnStatistics;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.manifest.PartitionStatistics;
import dev.cohash.common.manifest.TableStatistics;
import dev.cohash.common.plan.Expression;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Plans;
import dev.cohash.common.plan.ScalarFunction;
import dev.cohash.common.plan.SortKey;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.plan.VariableAllocator;
import dev.cohash.common.plan.WindowCall;
import dev.cohash.common.type.DataType;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** One partition with 100 customers and 1,000 orders, of which one customer has 50. */
final class RowSourceTest {
  private static final Table CUSTOMERS =
      new Table(
          0,
          "customers",
          List.of(new Column("customer", DataType.BIGINT, false)),
          List.of(0),
          List.of(),
          new Distribution.Hashed(List.of(0)));
  private static final ForeignKey PARENT_KEY = new ForeignKey(List.of(1), 0);
  private static final Table ORDERS =
      new Table(
          1,
          "orders",
          List.of(
              new Column("order", DataType.BIGINT, false),
              new Column("customer", DataType.BIGINT, false),
              new Column("day", DataType.BIGINT, false),
              new Column("price", DataType.DOUBLE, false),
              new Column("list_price", DataType.DOUBLE, false),
              new Column("quantity", DataType.INTEGER, false)),
          List.of(0),
          List.of(PARENT_KEY),
          new Distribution.Colocated(PARENT_KEY));
  private static final ForeignKey ORDER_KEY = new ForeignKey(List.of(0), 1);
  private static final Table LINES =
      new Table(
          2,
          "lines",
          List.of(
              new Column("order", DataType.BIGINT, false),
              new Column("line", DataType.BIGINT, false)),
          List.of(0, 1),
          List.of(ORDER_KEY),
          new Distribution.Colocated(ORDER_KEY));
  private static final PartitionStatistics STATISTICS =
      new PartitionStatistics(
          Map.of(
              2,
              new TableStatistics(
                  1099,
                  149,
                  List.of(
                      new ColumnStatistics(0, 1, 1000, 550_000, 80_000),
                      new ColumnStatistics(0, 1, 100, 5050 + 999, 5050 + 49))),
              0,
              new TableStatistics(100, 1, List.of(new ColumnStatistics(0, 1, 100, 5050, 100))),
              1,
              new TableStatistics(
                  1000,
                  50,
                  List.of(
                      new ColumnStatistics(0, 1, 1000, 500_500, 30_000),
                      new ColumnStatistics(0, 1, 100, 50_000, 5000),
                      new ColumnStatistics(0, 0, 365, 180_000, 10_000),
                      new ColumnStatistics(0, 1, 100, 20_000, 1000),
                      new ColumnStatistics(0, 1, 100, 25_000, 1250),
                      new ColumnStatistics(0, -1, 1, 900, 50)))));

  private final VariableAllocator variables = new VariableAllocator();
  private final PlanNode.Scan customers = createScan(CUSTOMERS);
  private final PlanNode.Scan orders = createScan(ORDERS);
  private final Variable customer = orders.outputs().get(1);
  private final Variable day = orders.outputs().get(2);
  private final Variable price = orders.outputs().get(3);
  private final Variable listPrice = orders.outputs().get(4);
  private final Variable quantity = orders.outputs().get(5);

  @Test
  void sizeCountsEveryTableWhoseRowsArePreserved() {
    Covariate both = new Covariate.RowCount(List.of(0, 1));
    PlanNode union =
        new PlanNode.UnionAll(
            List.of(Plans.selectOutputs(orders, List.of(customer)), customers),
            List.of(variables.createVariable("customer", DataType.BIGINT)));

    assertThat(createSource(joinOrders(JoinType.INNER)).getRowCovariate())
        .isEqualTo(new Covariate.RowCount(List.of(1)));
    assertThat(createSource(joinOrders(JoinType.LEFT)).getRowCovariate()).isEqualTo(both);
    assertThat(createSource(joinOrders(JoinType.FULL)).getRowCovariate()).isEqualTo(both);
    assertThat(createSource(union).getRowCovariate()).isEqualTo(both);
  }

  @Test
  void sumIsASizeOnlyWithoutNegativeValues() {
    RowSource source = createSource(orders);
    assertThat(source.getSumCovariate(price)).isEqualTo(new Covariate.ColumnSum(1, 3));
    assertThat(source.getSumCovariate(quantity)).isEqualTo(source.getRowCovariate());
  }

  @Test
  void familyHasOneRootKey() {
    RowSource source = createSource(orders);
    assertThat(source.getMaxDistinctCount(customer, getSummary(), Extent.ROOT_KEY)).isEqualTo(1);
    assertThat(source.getDistinctCovariate(customer)).isEqualTo(new Covariate.RowCount(List.of(0)));
    assertThat(countFamilyRows(new PlanNode.Aggregate(orders, List.of(customer), List.of())))
        .isEqualTo(1);
    assertThat(countFamilyRows(new PlanNode.Aggregate(orders, List.of(customer, day), List.of())))
        .isEqualTo(50);
  }

  @Test
  void familyHasOneFirstRow() {
    Variable position = variables.createVariable("position", DataType.BIGINT);
    PlanNode window =
        sortOrders(day, WindowCall.createRankingCall(position, WindowCall.Function.ROW_NUMBER));
    assertThat(
            countFamilyRows(
                new PlanNode.Filter(window, isEqual(position, Expressions.createBigint(1)))))
        .isEqualTo(1);
  }

  /** One order of the largest customer has 100 lines, and every other order has one. */
  @Test
  void lineNumbersBoundThePairsOfLines() {
    PlanNode.Scan left = createScan(LINES);
    PlanNode.Scan right = createScan(LINES);
    JoinKey key = new JoinKey(left.outputs().getFirst(), right.outputs().getFirst(), false);
    assertThat(
            countFamilyRows(
                new PlanNode.Join(JoinType.INNER, left, right, List.of(key), Literal.TRUE)))
        .isBetween(100.0 * 100 + 49, 10_200.0);
    Expression isEarlier = isLess(left.outputs().getLast(), right.outputs().getLast());
    assertThat(
            countFamilyRows(
                new PlanNode.Join(JoinType.INNER, left, right, List.of(key), isEarlier)))
        .isBetween(100.0 * 99 / 2, 5100.0);
  }

  @Test
  void gapsAddUpToTheRangeOnlyOfTheSortKey() {
    Variable previous = variables.createVariable("previous", DataType.BIGINT);
    WindowCall lag =
        new WindowCall(
            previous,
            WindowCall.Function.LAG,
            List.of(day, Expressions.createBigint(1), Expressions.createNull(DataType.BIGINT)),
            WindowCall.DEFAULT_FRAME);
    Expression gap = Expressions.createArithmetic(ScalarFunction.SUBTRACT, day, previous);

    assertThat(boundSum(sortOrders(day, lag), gap, Extent.ROOT_KEY)).isEqualTo(365);
    assertThat(boundSum(sortOrders(day, lag), gap, Extent.TOTAL)).isEqualTo(100 * 365);
    assertThat(boundSum(sortOrders(price, lag), gap, Extent.ROOT_KEY))
        .isGreaterThanOrEqualTo(10_000);
  }

  @Test
  void quotientHasTheSmallestDivisorInEveryRow() {
    Expression quotient = createQuotient(price, listPrice);

    assertThat(boundSum(orders, quotient, Extent.ROOT_KEY)).isBetween(1000.0, 1001.0);
  }

  @Test
  void integerDivisorOfEitherSignIsAtLeastOne() {
    Expression quotient = createQuotient(price, Expressions.createCast(quantity, DataType.DOUBLE));
    assertThat(boundSum(orders, quotient, Extent.ROOT_KEY)).isBetween(1000.0, 1001.0);
  }

  private PlanNode joinOrders(JoinType type) {
    return new PlanNode.Join(
        type,
        customers,
        orders,
        List.of(new JoinKey(customers.outputs().getFirst(), customer, false)),
        Literal.TRUE);
  }

  private PlanNode sortOrders(Variable sortKey, WindowCall call) {
    return new PlanNode.Window(
        orders, List.of(customer), List.of(new SortKey(sortKey, false, false)), List.of(call));
  }

  private PlanNode.Scan createScan(Table table) {
    return new PlanNode.Scan(
        table.id(),
        IntStream.range(0, table.columns().size()).boxed().toList(),
        table.columns().stream()
            .map(column -> variables.createVariable(column.name(), column.type()))
            .toList());
  }

  private static double countFamilyRows(PlanNode plan) {
    return createSource(plan).getMaxRowCount(getSummary(), Extent.ROOT_KEY);
  }

  private static double boundSum(PlanNode plan, Expression argument, Extent extent) {
    return createSource(plan).getSumRange(argument, getSummary(), extent).getMagnitude();
  }

  private static PartitionSummary getSummary() {
    return PartitionSummary.describePartition(STATISTICS::getTable);
  }

  private static RowSource createSource(PlanNode plan) {
    return new RowSource(
        plan,
        new Catalog(1, List.of(CUSTOMERS, ORDERS, LINES), List.of()),
        new Manifest(1, List.of(new PartitionEntry(1, STATISTICS)), PartitionEntry.EMPTY),
        Map.of());
  }
}
