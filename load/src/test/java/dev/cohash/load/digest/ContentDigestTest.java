package dev.cohash.load.digest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.load.ColumnDefaults;
import dev.cohash.common.load.ConflictAction;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.load.spool.RowPage;
import dev.cohash.metadata.commit.CommittedBatch;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The literal digests are from the Raft log of release 0.2.0. */
class ContentDigestTest {
  private static final Instant RESEND_TIME = Instant.parse("2027-01-05T12:00:00Z");

  /** That release created the table with id 3, and inserted (1, 77). */
  @ParameterizedTest
  @CsvSource({"3, 77, true", "4, 77, true", "3, 78, false"})
  void findsTheIdThatAnEarlierReleaseGaveANewTable(int currentId, long price, boolean expected) {
    CommittedBatch committed = new CommittedBatch(1, "db9a3c98c3b3ff21591bc1317c76fd37");
    Catalog catalog = new Catalog(4, List.of(createTable(currentId)), List.of());
    FirstAttempt attempt = new FirstAttempt(committed, RESEND_TIME, ZoneOffset.UTC);
    ContentDigest digest = new ContentDigest(table -> attempt.listTableKeys(table, catalog));
    Table table = createTable(9);
    Batch rows = Batch.fromRows(table.getColumnTypes(), List.of(List.of(1L, price)));
    digest.addTerm(
        table,
        ContentDigest.describeRows(
            RowPage.numberRows(table, ConflictAction.ERROR, rows), ColumnDefaults.NONE));

    assertThat(digest.matchesBatch(committed, _ -> false)).isEqualTo(expected);
  }

  @Test
  void onlyOrderedFormatsCoverTheDeclaredTypeOfANumber() {
    Object typedValue = StatementText.describeParameter(1.0, DataType.DOUBLE, true);
    var typedSums =
        ContentDigest.describeStatement(new StatementText("sql", List.of(typedValue)), null)
            .computeSums("1");
    var untypedSums =
        ContentDigest.describeStatement(new StatementText("sql", List.of(1.0)), null)
            .computeSums("1");

    assertThat(typedSums.get(ContentDigest.Format.UNORDERED))
        .isEqualTo(untypedSums.get(ContentDigest.Format.UNORDERED));
    assertThat(typedSums.get(ContentDigest.Format.SEGMENTED))
        .isNotEqualTo(untypedSums.get(ContentDigest.Format.SEGMENTED));
  }

  @Test
  void acceptsAnySchemaStatementsForADigestWithoutPositions() {
    ContentDigest digest = new ContentDigest(_ -> List.of("3"));
    Table table = createTable(3);
    Batch rows = Batch.fromRows(table.getColumnTypes(), List.of(List.of(1L, 77L)));
    digest.addTerm(
        table,
        ContentDigest.describeRows(
            RowPage.numberRows(table, ConflictAction.ERROR, rows), ColumnDefaults.NONE));
    CommittedBatch unordered = new CommittedBatch(1, "db9a3c98c3b3ff21591bc1317c76fd37-1-0");
    CommittedBatch segmented = new CommittedBatch(1, digest.formatDigest() + "-1-0");

    assertThat(digest.matchesBatch(unordered, _ -> false)).isTrue();
    assertThat(digest.matchesBatch(segmented, _ -> false)).isFalse();
    assertThat(digest.matchesBatch(segmented, String::isEmpty)).isTrue();
  }

  @Test
  void ignoresParameterTypesForADigestWithoutPositions() {
    String storedText = "3:sql 3:1.5";
    HashSum storedSum =
        new HashSum(HashSum.hashText("1 " + storedText), HashSum.hashText(storedText));
    Object parameter = StatementText.describeParameter(1.5, DataType.DOUBLE, true);
    ContentDigest digest = new ContentDigest(_ -> List.of("1"));
    digest.addTerm(
        createTable(1),
        ContentDigest.describeStatement(new StatementText("sql", List.of(parameter)), null));

    assertThat(
            digest.matchesBatch(new CommittedBatch(1, storedSum.formatSum() + "-1-0"), _ -> false))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({"ab, true", "ab.1, true", "ab.2, false", "a, false", "'', false"})
  void comparesParameterTypesOnlyIfTheRequestDigestHasThem(String storedDigest, boolean expected) {
    assertThat(new BatchDigest("0", storedDigest, RESEND_TIME, "", null).matchesRequest("ab.1"))
        .isEqualTo(expected);
  }

  @Test
  void restoresOnlyTheTimeOfTheResend() {
    FirstAttempt attempt =
        new FirstAttempt(new CommittedBatch(1, "0"), RESEND_TIME, ZoneOffset.UTC);
    Batch rows =
        Batch.fromRows(
            List.of(DataType.TIMESTAMPTZ), List.of(List.of(Instant.EPOCH), List.of(RESEND_TIME)));
    Instant firstTime = RESEND_TIME.minusSeconds(60);

    assertThat(attempt.restoreStartTime(rows, (_, _) -> Optional.of(firstTime)).map(Batch::toRows))
        .contains(List.of(List.of(Instant.EPOCH), List.of(firstTime)));
  }

  @Test
  void distinguishesParametersThatPrintAlike() {
    assertThat(
            Stream.of(
                    Arrays.<Object>asList("a, b", "null"),
                    Arrays.<Object>asList("a", "b, null"),
                    Arrays.<Object>asList("a, b", null),
                    List.<Object>of(List.of("a, b", "null")),
                    List.<Object>of(List.of("a", "b", "null")),
                    List.<Object>of(Arrays.asList("a", "b", null)),
                    List.<Object>of(List.of("")),
                    List.<Object>of(List.of()))
                .map(
                    parameters -> {
                      ContentDigest digest = new ContentDigest(_ -> List.of("1"));
                      digest.addTerm(
                          createTable(1),
                          ContentDigest.describeStatement(
                              new StatementText("sql", parameters), null));
                      return digest.formatDigest();
                    }))
        .doesNotHaveDuplicates();
  }

  private static Table createTable(int id) {
    return new Table(
        id,
        "prices",
        List.of(
            new Column("id", DataType.BIGINT, false), new Column("price", DataType.INTEGER, true)),
        List.of(0),
        List.of(),
        new Distribution.Hashed(List.of(0)));
  }
}
