package dev.cohash.metadata.state;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.common.vector.Batch;
import dev.cohash.metadata.commit.BatchCommit;
import dev.cohash.metadata.commit.BatchIdentity;
import dev.cohash.metadata.commit.FileCommit;
import dev.cohash.metadata.commit.PartitionDelta;
import dev.cohash.metadata.commit.TableWrite;
import dev.cohash.metadata.commit.TransactionChanges;
import dev.cohash.metadata.state.Command.UploadChunk;
import dev.cohash.metadata.state.StatisticsCodec.FlatStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Splits a commit into log entries. Only the last one changes what queries see. */
public final class CommitCodec {
  static final int CHUNK_BYTES = 1 << 20;
  static final int MAX_PAYLOAD_BYTES = 256 * CHUNK_BYTES;

  private record FlatDelta(
      int partitionIndex, FlatStatistics statistics, List<Integer> holderNodeIds) {}

  private record Payload(
      @Nullable BatchIdentity identity,
      long checkedVersion,
      List<TableWrite> tableWrites,
      List<FlatDelta> deltas,
      @Nullable Long stagedRevision,
      @Nullable Map<Integer, Batch> splitRows,
      @Nullable TransactionChanges transaction,
      @Nullable List<Integer> transientTableIds,
      @Nullable FileCommit files) {}

  private CommitCodec() {}

  /** Returns the commands to submit, in order. */
  public static List<Command> encodeCommit(BatchCommit commit, boolean isWithheld) {
    List<FlatDelta> deltas = new ArrayList<>();
    for (PartitionDelta delta : commit.deltas()) {
      FlatStatistics statistics = StatisticsCodec.flattenStatistics(delta.statistics());
      deltas.add(new FlatDelta(delta.partitionIndex(), statistics, delta.holderNodeIds()));
    }
    byte[] bytes =
        Cbor.encodeValue(
            new Payload(
                commit.identity(),
                commit.checkedVersion(),
                commit.tableWrites(),
                deltas,
                commit.stagedRevision(),
                commit.splitRows(),
                commit.transaction(),
                commit.transientTableIds(),
                commit.files()));
    if (bytes.length > MAX_PAYLOAD_BYTES) {
      throw new SqlException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the statistics of the batch take %d bytes; the limit is %d"
              .formatted(bytes.length, MAX_PAYLOAD_BYTES),
          "Load fewer tables in one batch.");
    }
    return splitPayload(
        commit.stagingId(), bytes, chunk -> new Command.CommitBatch(chunk, isWithheld));
  }

  /**
   * Returns the chunks of {@code bytes}, the last of them inside the command that uses them. Each
   * is copied when it is read.
   */
  public static List<Command> splitPayload(
      long stagingId, byte[] bytes, Function<UploadChunk, Command> lastCommand) {
    long payloadHash = computeHash(bytes);
    int chunkCount = Math.ceilDiv(bytes.length, CHUNK_BYTES);
    return Lists.transform(
        IntStream.range(0, chunkCount).boxed().toList(),
        index -> {
          int offset = index * CHUNK_BYTES;
          int end = offset + Math.min(bytes.length - offset, CHUNK_BYTES);
          UploadChunk chunk =
              new UploadChunk(
                  stagingId, payloadHash, index, Arrays.copyOfRange(bytes, offset, end));
          return index == chunkCount - 1 ? lastCommand.apply(chunk) : chunk;
        });
  }

  /** Returns the checked version of a commit, whose other chunks are among {@code chunks}. */
  public static long readCheckedVersion(List<UploadChunk> chunks, UploadChunk lastChunk) {
    byte[][] parts = new byte[lastChunk.chunkIndex() + 1][];
    Stream.concat(chunks.stream(), Stream.of(lastChunk))
        .filter(chunk -> chunk.payloadHash() == lastChunk.payloadHash())
        .forEach(chunk -> parts[chunk.chunkIndex()] = chunk.bytes());
    return decodeCommit(lastChunk, Bytes.concat(parts)).checkedVersion();
  }

  static void checkPayload(UploadChunk lastChunk, byte[] bytes) {
    if (computeHash(bytes) != lastChunk.payloadHash()) {
      throw new SqlException(
          SqlState.SERIALIZATION_FAILURE,
          "the commit of staging id %d is incomplete".formatted(lastChunk.stagingId()),
          "Send the batch again.");
    }
  }

  static BatchCommit decodeCommit(UploadChunk lastChunk, byte[] bytes) {
    checkPayload(lastChunk, bytes);
    Payload payload = Cbor.decodeValue(bytes, Payload.class);
    List<PartitionDelta> deltas = new ArrayList<>();
    for (FlatDelta delta : payload.deltas()) {
      deltas.add(
          new PartitionDelta(
              delta.partitionIndex(),
              StatisticsCodec.restoreStatistics(delta.statistics()),
              delta.holderNodeIds()));
    }
    return new BatchCommit(
        lastChunk.stagingId(),
        payload.identity(),
        payload.checkedVersion(),
        payload.tableWrites(),
        deltas,
        Objects.requireNonNullElse(payload.stagedRevision(), Long.MAX_VALUE),
        Objects.requireNonNullElse(payload.splitRows(), Map.of()),
        payload.transaction(),
        Objects.requireNonNullElse(payload.transientTableIds(), List.of()),
        payload.files());
  }

  static long computeHash(byte[] bytes) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes).asLong();
  }
}
