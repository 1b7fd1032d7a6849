package dev.cohash.metadata;

import static dev.cohash.metadata.InProcessCluster.TIMEOUT;
import static dev.cohash.metadata.InProcessCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.metadata.raft.RatisConsensus;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordedMethod;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Restores a follower from a backup while the leader, which has recorded a higher match index for
 * it, keeps running. Uses the Raft group alone, so that no background write occurs.
 */
class RestoredFollowerTest {
  private static final int COORDINATOR_COUNT = 3;
  private static final String GROUP_DIRECTORY = "raft/636f6861-7368-4d65-7461-646174610000";
  private static final Duration UNCOMMITTED_TIMEOUT = Duration.ofMillis(300);

  /** More than the entries that a purge preserves. */
  private static final int COMMITTED_COMMAND_COUNT = 20;

  private final List<Address> addresses = new ArrayList<>();
  private final Map<Integer, Transport> transports = new HashMap<>();
  private final Map<Integer, RatisConsensus> coordinators = new HashMap<>();
  private Path directory;
  private int tableCount;

  @BeforeEach
  void startCoordinators(@TempDir Path temporaryDirectory) {
    directory = temporaryDirectory;
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      Transport transport =
          new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
      transports.put(index, transport);
      addresses.add(transport.getLocalAddress());
    }
    IntStream.range(0, COORDINATOR_COUNT).forEach(this::startCoordinator);
    coordinators.get(0).submitCommand(new Command.CreateCluster(1, 8, 4, 2), TIMEOUT).join();
    IntStream.range(0, COORDINATOR_COUNT).forEach(this::awaitCaughtUpMarker);
  }

  @AfterEach
  void stopCoordinators() {
    List.copyOf(coordinators.keySet()).forEach(this::stopCoordinator);
  }

  @ParameterizedTest(name = "uncommittedCount={0}, isLogPurged={1}")
  @CsvSource({"0, false", "5, false", "1, true"})
  void restoredFollowerCatchesUpWithoutAnElectionOrAWrite(int uncommittedCount, boolean isLogPurged)
      throws IOException {
    int restoredIndex = awaitLeaderIndex();
    List<Integer> otherIndexes =
        coordinators.keySet().stream().filter(index -> index != restoredIndex).toList();
    otherIndexes.forEach(this::stopCoordinator);
    for (var future : createTables(restoredIndex, uncommittedCount, UNCOMMITTED_TIMEOUT)) {
      assertThat(future).failsWithin(TIMEOUT);
    }
    stopCoordinator(restoredIndex);
    Path backupDirectory = directory.resolve("backup");
    InProcessCluster.copyDirectory(getDirectory(restoredIndex), backupDirectory);

    // The next term's entries take the indexes of the uncommitted ones in the backup.
    otherIndexes.forEach(this::startCoordinator);
    createTables(awaitLeaderIndex(), COMMITTED_COMMAND_COUNT, TIMEOUT)
        .forEach(CompletableFuture::join);
    startCoordinator(restoredIndex);
    assertCatalogsEqual(restoredIndex, otherIndexes.getFirst());
    stopCoordinator(restoredIndex);
    if (isLogPurged) {
      coordinators.values().forEach(RatisConsensus::takeSnapshot);
    }

    startCoordinator(restoredIndex, backupDirectory);
    assertCatalogsEqual(restoredIndex, otherIndexes.getFirst());

    // The next commit needs the restored follower's acknowledgement.
    int leaderIndex = awaitLeaderIndex();
    stopCoordinator(otherIndexes.get(otherIndexes.getFirst() == leaderIndex ? 1 : 0));
    createTables(leaderIndex, 1, TIMEOUT).forEach(CompletableFuture::join);
    assertCatalogsEqual(restoredIndex, leaderIndex);
  }

  /** {@code RaftPowerLossTest} starts a coordinator from the files that these syncs preserve. */
  @Test
  void receivedSnapshotIsDurableBeforeItReplacesTheOldState() throws IOException {
    stopCoordinator(2);
    createTables(0, COMMITTED_COMMAND_COUNT, TIMEOUT).forEach(CompletableFuture::join);
    // A restart closes the open log segment, so that a later snapshot purges it.
    List.of(0, 1).forEach(this::stopCoordinator);
    List.of(0, 1).forEach(this::startCoordinator);
    createTables(0, COMMITTED_COMMAND_COUNT, TIMEOUT).forEach(CompletableFuture::join);
    assertCatalogsEqual(1, 0);
    coordinators.values().forEach(RatisConsensus::takeSnapshot);

    Path recordingFile = directory.resolve("operations.jfr");
    try (Recording recording = new Recording()) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording
          .enable("jdk.MethodTrace")
          .with(
              "filter",
              "java.nio.file.Files::createLink;org.apache.ratis.server.storage.SnapshotManager::rename");
      recording.start();
      startCoordinator(2);
      assertCatalogsEqual(2, 0);
      recording.dump(recordingFile);
    }

    assertThat(String.join("; ", readFileOperations(recordingFile, 2)))
        .containsPattern(
            "sync tmp/[^/]+/snapshot[.]\\d+_\\d+;.* createLink;.* sync received;.* sync ;.* rename;.* sync sm;.* sync (;|$)");
  }

  /**
   * Returns the traced methods, and a coordinator's syncs relative to its Raft group's directory.
   */
  private List<String> readFileOperations(Path recordingFile, int coordinatorIndex)
      throws IOException {
    Path root = getDirectory(coordinatorIndex).resolve(GROUP_DIRECTORY);
    return RecordingFile.readAllEvents(recordingFile).stream()
        .filter(
            event ->
                event.hasField("path")
                    ? Path.of(event.getString("path")).startsWith(root)
                    : event.getEventType().getName().equals("jdk.MethodTrace"))
        .sorted(Comparator.comparing(RecordedEvent::getStartTime))
        .map(
            event ->
                event.hasField("path")
                    ? "sync " + root.relativize(Path.of(event.getString("path")))
                    : event.<RecordedMethod>getValue("method").getName())
        .toList();
  }

  private List<CompletableFuture<CommandResult>> createTables(
      int coordinatorIndex, int count, Duration timeout) {
    return IntStream.range(0, count)
        .map(_ -> ++tableCount)
        .mapToObj(id -> new Command.ChangeCatalog(id, Fixtures.createRootTable("table_" + id)))
        .map(command -> coordinators.get(coordinatorIndex).submitCommand(command, timeout))
        .toList();
  }

  private void assertCatalogsEqual(int actualIndex, int expectedIndex) {
    var expected = coordinators.get(expectedIndex).readLatestState(TIMEOUT).join().catalog();
    var actual = coordinators.get(actualIndex).readLatestState(TIMEOUT).join().catalog();
    assertThat(actual).isEqualTo(expected);
  }

  /** A read writes the marker. Without it, a restarted coordinator's disk counts as empty. */
  private void awaitCaughtUpMarker(int index) {
    Path marker = getDirectory(index).resolve(GROUP_DIRECTORY).resolve("caught-up");
    waitUntil(
        () -> {
          coordinators.get(index).readLatestState(TIMEOUT).join();
          return Files.exists(marker);
        });
  }

  private int awaitLeaderIndex() {
    int[] leaderIndex = new int[1];
    waitUntil(
        () -> {
          Optional<Integer> candidate =
              coordinators.keySet().stream()
                  .filter(index -> coordinators.get(index).isLeader())
                  .findAny();
          candidate.ifPresent(index -> leaderIndex[0] = index);
          return candidate.isPresent();
        });
    return leaderIndex[0];
  }

  private Path getDirectory(int index) {
    return directory.resolve("coordinator-" + index);
  }

  private void startCoordinator(int index) {
    startCoordinator(index, getDirectory(index));
  }

  private void startCoordinator(int index, Path dataDirectory) {
    Transport transport =
        transports.computeIfAbsent(
            index, _ -> new NettyTransport(addresses.get(index), ChannelSecurity.PLAINTEXT));
    MetadataConfig config =
        new MetadataConfig(
            index, addresses, dataDirectory, 8, 4, 2, MetadataConfig.DEFAULT_REPAIR_GRACE_PERIOD);
    coordinators.put(index, new RatisConsensus(config, transport, new MetadataStore()));
  }

  private void stopCoordinator(int index) {
    coordinators.remove(index).close();
    transports.remove(index).close();
  }
}
