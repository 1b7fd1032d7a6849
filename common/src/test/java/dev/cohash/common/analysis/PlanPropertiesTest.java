package dev.cohash.common.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.plan.Expressions;
import dev.cohash.common.plan.JoinKey;
import dev.cohash.common.plan.JoinType;
import dev.cohash.common.plan.Literal;
import dev.cohash.common.plan.PlanNode;
import dev.cohash.common.plan.Variable;
import dev.cohash.common.type.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;

final class PlanPropertiesTest {
  private static final List<Column> COLUMNS =
      List.of(new Column("id", DataType.BIGINT, false), new Column("other", DataType.BIGINT, true));
  private static final ForeignKey PARENT_KEY = new ForeignKey(List.of(1), 0);
  private static final Catalog CATALOG =
      new Catalog(
          1,
          List.of(
              new Table(
                  0,
                  "customers",
                  COLUMNS,
                  List.of(0),
                  List.of(),
                  new Distribution.Hashed(List.of(0))),
              new Table(
                  1,
                  "orders",
                  COLUMNS,
                  List.of(0),
                  List.of(PARENT_KEY),
                  new Distribution.Colocated(PARENT_KEY))),
          List.of());

  private static final Variable CUSTOMER_ID = new Variable(0, "customer_id", DataType.BIGINT);
  private static final Variable POINTS = new Variable(1, "points", DataType.BIGINT);
  private static final Variable ORDER_ID = new Variable(2, "order_id", DataType.BIGINT);
  private static final Variable BUYER_ID = new Variable(3, "buyer_id", DataType.BIGINT);
  private static final PlanNode CUSTOMERS =
      new PlanNode.Scan(0, List.of(0, 1), List.of(CUSTOMER_ID, POINTS));
  private static final PlanNode ORDERS =
      new PlanNode.Scan(1, List.of(0, 1), List.of(ORDER_ID, BUYER_ID));

  @Test
  void nullableParentKeyConfinesAllGroupsButNull() {
    PlanProperties orders = deriveProperties(ORDERS);
    assertThat(orders.getLocality(List.of(BUYER_ID)))
        .isEqualTo(new Locality.ConfinedUnlessNull(0, List.of(BUYER_ID)));
    assertThat(orders.getLocality(List.of(ORDER_ID))).isEqualTo(new Locality.Confined(1));
    assertThat(deriveProperties(CUSTOMERS).getLocality(List.of(POINTS)))
        .isEqualTo(new Locality.Spanning());
    assertThat(
            deriveProperties(new PlanNode.Filter(ORDERS, Expressions.createIsNotNull(BUYER_ID)))
                .getLocality(List.of(BUYER_ID)))
        .isEqualTo(new Locality.Confined(0));
  }

  @Test
  void innerJoinWithParentKeepsKeyOfChild() {
    PlanProperties joined = deriveProperties(joinParent(JoinType.INNER));
    assertThat(joined.isUnique(List.of(ORDER_ID))).isTrue();
    assertThat(joined.isUnique(List.of(CUSTOMER_ID))).isFalse();
    assertThat(joined.isNullable(BUYER_ID)).isFalse();
    assertThat(joined.getDependentVariables(List.of(BUYER_ID)))
        .contains(CUSTOMER_ID, POINTS)
        .doesNotContain(ORDER_ID);
    assertThat(joined.findSourceColumn(POINTS)).contains(new ColumnReference(0, 1));
  }

  @Test
  void outerJoinMakesKeyOfOptionalInputNullable() {
    assertThat(deriveProperties(joinParent(JoinType.LEFT)).getLocality(List.of(CUSTOMER_ID)))
        .isEqualTo(new Locality.ConfinedUnlessNull(0, List.of(CUSTOMER_ID)));
    assertThat(deriveProperties(joinParent(JoinType.FULL)).isUnique(List.of(ORDER_ID))).isFalse();
  }

  @Test
  void broadcastRowsBelongToNoPartition() {
    PlanProperties broadcast =
        deriveProperties(new PlanNode.Broadcast(new PlanNode.Gather(CUSTOMERS)));
    assertThat(broadcast.isPartitioned()).isFalse();
    assertThat(broadcast.getPartitionKeys()).isEmpty();
  }

  private static PlanNode joinParent(JoinType type) {
    return new PlanNode.Join(
        type, ORDERS, CUSTOMERS, List.of(new JoinKey(BUYER_ID, CUSTOMER_ID, false)), Literal.TRUE);
  }

  private static PlanProperties deriveProperties(PlanNode plan) {
    return PlanProperties.deriveProperties(
        plan, CATALOG, new Manifest(0, List.of(PartitionEntry.EMPTY), PartitionEntry.EMPTY));
  }
}
