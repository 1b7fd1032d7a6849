package dev.cohash.dispatch.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.common.catalog.Buckets;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.vector.Batch;
import dev.cohash.engine.slice.EncodedRows;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults at chosen steps of the protocol, after which a range must have no result. */
class IncompleteRangeTest {
  private static final int CONSUMER_ID = 0;
  private static final int PRODUCER_ID = 1;

  /** A unit fills more than ten blocks, so each fault occurs inside a stream. */
  private static final SimulatedRows TABLE = new SimulatedRows(40, 0);

  private static final ExchangeSettings SETTINGS =
      new ExchangeSettings(SimulatedRows.TYPES, 2048, 1024, 200);
  private static final ExchangeUnit FIRST_UNIT = SimulatedRows.createUnit(0, 0, Buckets.COUNT);
  private static final ExchangeUnit SECOND_UNIT = SimulatedRows.createUnit(1, 0, Buckets.COUNT);

  @TempDir Path directory;
  @AutoClose private SimulatedCells cluster;
  private Generation generation;

  @Test
  void restartedRelayCannotContinueTheStreamOfItsPredecessor() {
    startCells(1, 1);
    writeUnit(openNode(PRODUCER_ID).openWriter(), FIRST_UNIT);
    cluster.restartNode(PRODUCER_ID);
    assertRangeIsLost(produceUnit(SECOND_UNIT));
  }

  @Test
  void restartedProducerDoesNotCommitTheRowsOfItsPredecessor() {
    startCells(2);
    WriterReceipt first = produceUnit(FIRST_UNIT);
    cluster.restartNode(PRODUCER_ID);
    WriterReceipt second = produceUnit(SECOND_UNIT);
    assertThat(second.writerTag()).isEqualTo(first.writerTag());
    assertThat(second.rowCounts()).isEqualTo(first.rowCounts());
    assertRangeIsLost(second);
  }

  @Test
  void restartedConsumerRefusesTheRestOfAStream() {
    startCells(1, 1);
    WriterReceipt receipt = produceUnit(FIRST_UNIT);
    cluster.restartNode(CONSUMER_ID);
    assertRangeIsLost(receipt);
  }

  @Test
  void relayDetectsRowsThatAWriterDiscarded() {
    startCells(2);
    ExchangeWriter writer = openNode(PRODUCER_ID).openWriter();
    writeUnit(writer, FIRST_UNIT);
    cluster.simulation.setNetworkPartition((sender, destination) -> !sender.equals(destination));
    writeUnit(writer, SECOND_UNIT);
    cluster.simulation.setNetworkPartition((_, _) -> false);
    assertRangeIsLost(cluster.awaitResult(writer.finishWriter()));
  }

  @Test
  void consumerLostWhileACommitWaitsForItsCreditIsReported() {
    startCells(1, 1);
    cluster.killNode(CONSUMER_ID);
    Batch rows = TABLE.generateRows(FIRST_UNIT);
    ExchangeWriter writer = openNode(PRODUCER_ID).openWriter();
    CompletableFuture<Void> write =
        writer.writeBlock(SimulatedRows.encodeBlock(writer, rows, 1, 0));
    cluster.simulation.runFor(SETTINGS.getStreamTimeout().dividedBy(2));
    assertThat(write).isNotDone();
    assertThat(
            cluster.awaitResult(openNode(PRODUCER_ID).commitWriters(List.of())).lostRangeIndexes())
        .containsExactly(0);
  }

  @Test
  void expiredLeaseReleasesARangeAndFailsItsReader() {
    startCells(1, 1);
    assertThat(commitWriter(produceUnit(FIRST_UNIT))).isEmpty();
    EncodedRows rows = openNode(CONSUMER_ID).getRanges().get(0).resultNow();
    assertThat(cluster.spillStore.getUsedBytes()).isPositive();
    cluster.simulation.runFor(SimulatedNode.LEASE_DURATION.plusSeconds(1));
    assertThat(cluster.spillStore.getUsedBytes()).isZero();
    assertThat(cluster.nodes).allMatch(node -> node.account.getReservedBytes() == 0);
    assertThatThrownBy(() -> SimulatedRows.computeChecksum(rows)).isInstanceOf(SqlException.class);
  }

  private void startCells(Integer... cellSizes) {
    cluster = new SimulatedCells(1, List.of(cellSizes), 1 << 20, directory);
    generation = new Generation(new GenerationId(1, 0), cluster.cells, List.of(0), 0);
    assertThat(openNode(CONSUMER_ID).getRanges()).containsOnlyKeys(0);
  }

  private NodeExchange openNode(int nodeId) {
    return cluster.nodes.get(nodeId).openGeneration(new SimulatedNode.Open(generation, SETTINGS));
  }

  private void writeUnit(ExchangeWriter writer, ExchangeUnit unit) {
    Batch rows = TABLE.generateRows(unit);
    cluster.awaitResult(writer.writeBlock(SimulatedRows.encodeBlock(writer, rows, 1, 0)));
  }

  private WriterReceipt produceUnit(ExchangeUnit unit) {
    ExchangeWriter writer = openNode(PRODUCER_ID).openWriter();
    writeUnit(writer, unit);
    return cluster.awaitResult(writer.finishWriter());
  }

  /** Returns the ranges that a relay reports as lost. */
  private List<Integer> commitWriter(WriterReceipt receipt) {
    List<Integer> lostRanges = new ArrayList<>();
    for (List<Integer> cell : cluster.cells) {
      List<WriterReceipt> receipts = cell.contains(PRODUCER_ID) ? List.of(receipt) : List.of();
      for (int nodeId : cell) {
        lostRanges.addAll(
            cluster.awaitResult(openNode(nodeId).commitWriters(receipts)).lostRangeIndexes());
      }
    }
    return lostRanges;
  }

  private void assertRangeIsLost(WriterReceipt receipt) {
    assertThat(commitWriter(receipt)).containsExactly(0);
    assertThat(openNode(CONSUMER_ID).getRanges().get(0)).isNotDone();
  }
}
