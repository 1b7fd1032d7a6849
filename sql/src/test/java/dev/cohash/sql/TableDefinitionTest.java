package dev.cohash.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.ForeignKey;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.error.SqlException;
import dev.cohash.sql.statement.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TableDefinitionTest {
  private final TestSchema schema = new TestSchema();

  @Test
  void ordersForeignKeyColumnsByReferencedKey() {
    schema.executeDdl(
        """
        CREATE TABLE parents (region text, number int, PRIMARY KEY (number, region))
          DISTRIBUTED BY (region);
        CREATE TABLE children (r varchar(5), n bigint NOT NULL,
          CONSTRAINT up FOREIGN KEY (r, n) REFERENCES parents (region, number))
          COLOCATE WITH parents (n, r)
        """);
    Table children = schema.getTable("children");
    ForeignKey parentKey = new ForeignKey(List.of(1, 0), schema.getTable("parents").id());
    assertThat(children.foreignKeys()).containsExactly(parentKey);
    assertThat(children.distribution()).isEqualTo(new Distribution.Colocated(parentKey));
    assertThat(children.columns()).extracting(Column::nullable).containsExactly(true, false);
    assertThat(schema.getTable("parents").columns()).noneMatch(Column::nullable);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          a int, b int PRIMARY KEY => DISTRIBUTED BY (b)
          a int, b int => DISTRIBUTED BY (a, b)
          a int REFERENCES products, b int REFERENCES orders => COLOCATE WITH orders (b)
          """)
  void announcesDefaultDistribution(String columns, String expectedClause) {
    Statement.ChangeCatalog statement =
        (Statement.ChangeCatalog) schema.bindStatement("CREATE TABLE t (" + columns + ")");
    assertThat(statement.notices()).singleElement().asString().contains(expectedClause);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          (a int PRIMARY KEY, b int) DISTRIBUTED BY (b) => 42P16 => subset of the primary key (a)
          (a int) DISTRIBUTED BY (b) => 42703 => column "b"
          (a int) COLOCATE WITH products (a) => 42P16 => which is replicated
          (a int, b int) COLOCATE WITH orders (a, b) => 42830 => which is (order_id)
          (a text) COLOCATE WITH orders (a) => 42804 => text and bigint
          (a int) COLOCATE WITH nothing (a) => 42P01 => "nothing"
          (a int REFERENCES orders, b int REFERENCES customers) => 42P16 => needs a distribution
          (a int REFERENCES orders) DISTRIBUTED REPLICATED => 0A000 => partitioned table "orders"
          (a int PRIMARY KEY, b int REFERENCES t) => 0A000 => to itself
          (a real PRIMARY KEY) => 0A000 => floating-point key
          (a interval) => 0A000 => type interval
          (a serial) => 0A000 => type serial
          """)
  void explainsInvalidDefinition(String definition, String expectedCode, String expectedText) {
    SqlException error = schema.catchError("CREATE TABLE t " + definition);
    assertThat(error.getSqlState().getCode()).isEqualTo(expectedCode);
    assertThat(error).hasMessageContaining(expectedText);
  }
}
