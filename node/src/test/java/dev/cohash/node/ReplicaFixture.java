package dev.cohash.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.catalog.Column;
import dev.cohash.common.catalog.Distribution;
import dev.cohash.common.catalog.Table;
import dev.cohash.common.manifest.PartitionEntry;
import dev.cohash.common.type.DataType;
import dev.cohash.common.vector.Batch;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.Futures;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.simulation.Simulation;
import dev.cohash.storage.ReplicaStore;
import dev.cohash.storage.delta.DeltaEncoder;
import dev.cohash.storage.staging.StagingWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** A table of one bigint key in partition 0, and the requests of a simulated client. */
public final class ReplicaFixture {
  public static final int TABLE_ID = 1;
  public static final Catalog CATALOG =
      new Catalog(
          1,
          List.of(
              new Table(
                  TABLE_ID,
                  "items",
                  List.of(new Column("id", DataType.BIGINT, false)),
                  List.of(0),
                  List.of(),
                  new Distribution.Hashed(List.of(0)))),
          List.of());
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);

  private final Simulation simulation;
  private final Transport client;

  public ReplicaFixture(Simulation simulation) {
    this.simulation = simulation;
    client = simulation.startProcess(new Address("client", 1));
  }

  public static Batch createKeys(long... keys) {
    return Batch.fromRows(
        List.of(DataType.BIGINT), LongStream.of(keys).mapToObj(List::of).toList());
  }

  public static byte[] encodeInsertion(long... keys) {
    return new DeltaEncoder(CATALOG).encodeDelta(Map.of(TABLE_ID, createKeys(keys))).bytes();
  }

  public static void stageDelta(ReplicaStore store, long stagingId, byte[] delta) {
    try (StagingWriter writer = store.beginStaging(stagingId)) {
      writer.appendDelta(0, delta);
      writer.finishStaging();
    }
  }

  /** Returns the content id after the batches with staging ids 1 to {@code batchCount}. */
  public static long computeContentId(long batchCount) {
    return LongStream.rangeClosed(1, batchCount).reduce(0, PartitionEntry::computeContentId);
  }

  /** Runs the simulation until {@code node} has responded. */
  public <R> R sendRequest(Transport node, Request<R> request) {
    CompletableFuture<R> response =
        client.sendRequest(node.getLocalAddress(), request, REQUEST_TIMEOUT);
    assertThat(simulation.runUntil(response::isDone, REQUEST_TIMEOUT)).isTrue();
    return Futures.awaitResult(response);
  }
}
