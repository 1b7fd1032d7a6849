package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.InProcessCluster;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a lone coordinator on the files that a power loss, or damage, can leave. */
class RaftPowerLossTest {
  private static final int TABLE_COUNT = 40;
  private static final int PAGE_SIZE = 4096;

  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @BeforeEach
  void writeLog() {
    runCoordinator(
        consensus -> {
          consensus.submitCommand(new Command.CreateCluster(1, 8, 4, 2), TIMEOUT).join();
          for (int id = 1; id <= TABLE_COUNT; id++) {
            consensus
                .submitCommand(
                    new Command.ChangeCatalog(id, Fixtures.createRootTable("table_" + id)), TIMEOUT)
                .join();
          }
        });
  }

  /** Bit i of {@code writtenPages} says whether page i of an unacknowledged entry was written. */
  @ParameterizedTest
  @ValueSource(ints = {0b001, 0b010, 0b101, 0b110})
  void startsWithoutAPartlyWrittenEntry(int writtenPages) throws IOException {
    Path segment = findFile("log_inprogress_.*");
    byte[] log = Files.readAllBytes(segment);
    int end = findLogEnd(log);
    ByteArrayOutputStream entry = new ByteArrayOutputStream();
    byte[] payload = new byte[3 * PAGE_SIZE];
    Arrays.fill(payload, (byte) 'x');
    LogEntryProto.newBuilder()
        .setTerm(1)
        .setStateMachineLogEntry(
            StateMachineLogEntryProto.newBuilder().setLogData(ByteString.copyFrom(payload)))
        .build()
        .writeDelimitedTo(entry);
    byte[] entryBytes = entry.toByteArray();
    byte[] torn = Arrays.copyOf(log, 1 << 20);
    for (int offset = 0; offset < entryBytes.length; offset++) {
      int pageIndex = (end + offset) / PAGE_SIZE - end / PAGE_SIZE;
      torn[end + offset] = (writtenPages >> pageIndex & 1) == 0 ? 0 : entryBytes[offset];
    }
    Files.write(segment, torn);

    assertTablesExist();
  }

  @ParameterizedTest
  @ValueSource(strings = {"flipped bit", "zeroed page", "length past the end", "flipped last bit"})
  void refusesToStartAfterDamageToAcknowledgedEntries(String damage) throws IOException {
    Path segment = findFile("log_inprogress_.*");
    byte[] log = Files.readAllBytes(segment);
    switch (damage) {
      case "flipped bit" -> log[PAGE_SIZE] ^= 1;
      case "zeroed page" -> Arrays.fill(log, PAGE_SIZE, 2 * PAGE_SIZE, (byte) 0);
      case "length past the end" -> System.arraycopy(new byte[] {-1, -1, 0x7f}, 0, log, 8, 3);
      default -> log[findLogEnd(log) - 5] ^= 1;
    }
    Files.write(segment, log);

    assertThatThrownBy(this::assertTablesExist).hasMessageContaining("may have been acknowledged");
    assertThat(Files.readAllBytes(segment)).isEqualTo(log);
  }

  /** The log is deleted, but the renames that install the snapshot did not reach the disk. */
  @Test
  void startsFromAReceivedSnapshotWhoseInstallationWasLost() throws IOException {
    runCoordinator(
        consensus -> {
          consensus.readLatestState(TIMEOUT).join();
          consensus.takeSnapshot();
        });
    Path snapshotDirectory = findFile("snapshot\\.\\d+_\\d+").getParent();
    Path root = snapshotDirectory.getParent();
    Path transfer = Files.createDirectories(root.resolve("tmp")).resolve("snapshot-1");
    Files.move(snapshotDirectory, transfer);
    new RaftDirectory(root).keepReceivedSnapshot();
    MoreFiles.deleteRecursively(transfer);
    try (Stream<Path> files = Files.list(root.resolve("current"))) {
      for (Path file :
          files.filter(path -> path.getFileName().toString().startsWith("log_")).toList()) {
        Files.delete(file);
      }
    }

    assertTablesExist();
    assertThat(root.resolve("received")).isEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "#\nterm=1", "#\nvotedFor=0\n"})
  void startsAfterAFullDiskTruncatedTheTermFile(String content) throws IOException {
    assertTablesExist(); // Leaves entries of a later term.
    Files.writeString(findFile("raft-meta"), content);

    runCoordinator(consensus -> consensus.submitCommand(new Command.BeginBatch(1), TIMEOUT).join());

    assertTablesExist();
  }

  @Test
  void startsAfterAFullDiskTruncatedTheDigestOfASnapshot() throws IOException {
    purgeLog();
    Files.writeString(findFile("snapshot.*md5"), "");

    assertTablesExist();
  }

  @Test
  void refusesToStartWithoutTheSnapshotThatPrecedesTheLog() throws IOException {
    purgeLog();
    MoreFiles.deleteDirectoryContents(findFile("sm"));

    assertThatThrownBy(this::assertTablesExist)
        .hasMessageContaining("has the entries from index 0");
  }

  @Test
  void deletesInterruptedTransfersAtStartup() throws IOException {
    Path root = findFile("sm").getParent();
    Path received = writeFile(root.resolve("tmp/snapshot-1/snapshot.1_900"));
    Path replaced = writeFile(root.resolve("sm.tmp20270108/snapshot.1_3"));

    assertTablesExist();

    assertThat(received).doesNotExist();
    assertThat(replaced).doesNotExist();
  }

  @Test
  void snapshotDeletesOnlyTheTransfersThatItCovers() throws IOException {
    Path transfers = findFile("sm").resolveSibling("tmp");

    runCoordinator(
        consensus -> {
          Path abandoned = writeFile(transfers.resolve("snapshot-1/snapshot.1_3"));
          Path active = writeFile(transfers.resolve("snapshot-2/snapshot.1_900"));
          consensus.readLatestState(TIMEOUT).join();
          consensus.takeSnapshot();
          assertThat(abandoned).doesNotExist();
          assertThat(active).exists();
        });
  }

  private static Path writeFile(Path file) {
    try {
      MoreFiles.createParentDirectories(file);
      return Files.writeString(file, "part of a snapshot");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** The restart closes the first segment, so that the snapshot purges it. */
  private void purgeLog() throws IOException {
    Path logDirectory = findFile("raft-meta").getParent();
    runCoordinator(
        consensus -> {
          for (int index = 0; index < RatisSettings.PRESERVED_ENTRY_COUNT; index++) {
            consensus.submitCommand(new Command.BeginBatch(index), TIMEOUT).join();
          }
          consensus.takeSnapshot();
          InProcessCluster.waitUntil(() -> !hasFirstSegment(logDirectory));
        });
  }

  private static boolean hasFirstSegment(Path logDirectory) {
    return Arrays.stream(logDirectory.toFile().list()).anyMatch(name -> name.startsWith("log_0-"));
  }

  private void assertTablesExist() {
    runCoordinator(
        consensus ->
            assertThat(consensus.readLatestState(TIMEOUT).join().catalog().tables())
                .hasSize(TABLE_COUNT));
  }

  private void runCoordinator(Consumer<RatisConsensus> client) {
    try (Transport transport =
            new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
        RatisConsensus consensus =
            new RatisConsensus(
                new MetadataConfig(
                    0,
                    List.of(transport.getLocalAddress()),
                    directory,
                    8,
                    4,
                    2,
                    MetadataConfig.DEFAULT_REPAIR_GRACE_PERIOD),
                transport,
                new MetadataStore())) {
      client.accept(consensus);
    }
  }

  private static int findLogEnd(byte[] log) throws IOException {
    CodedInputStream input = CodedInputStream.newInstance(log);
    input.skipRawBytes(8);
    int end = 8;
    for (; end < log.length && log[end] != 0; end = input.getTotalBytesRead()) {
      input.skipRawBytes(input.readRawVarint32() + Integer.BYTES);
    }
    return end;
  }

  private Path findFile(String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths
          .filter(path -> path.getFileName().toString().matches(namePattern))
          .findFirst()
          .orElseThrow();
    }
  }
}
