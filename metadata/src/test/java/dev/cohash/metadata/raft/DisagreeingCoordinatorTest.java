package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.View;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.error.SqlException;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.InProcessCluster;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Format 3 has refused a rename. Format 4 performs it on the one coordinator whose snapshot does
 * not cover it.
 */
class DisagreeingCoordinatorTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);
  private static final int COORDINATOR_COUNT = 3;
  private static final int DISAGREEING_INDEX = 2;

  @TempDir Path directory;

  private final List<Address> addresses = new ArrayList<>();
  private final Map<Integer, Transport> transports = new TreeMap<>();
  private final Map<Integer, RatisConsensus> coordinators = new TreeMap<>();

  @AfterEach
  void stopCoordinators() {
    coordinators.values().forEach(RatisConsensus::close);
    transports.values().forEach(Transport::close);
  }

  @Test
  void coordinatorWithAnotherStateHasNoQuorumUntilItIsEmptied() throws IOException {
    for (int index = 0; index < COORDINATOR_COUNT; index++) {
      transports.put(index, createTransport(Address.createLoopback(0)));
      addresses.add(transports.get(index).getLocalAddress());
    }
    writeEarlierLog();

    IntStream.range(0, COORDINATOR_COUNT).forEach(this::startCoordinator);
    assertThat(readTableName(0)).isEqualTo("sales");
    assertThat(readTableName(1)).isEqualTo("sales");
    RatisConsensus disagreeing = coordinators.get(DISAGREEING_INDEX);
    InProcessCluster.waitUntil(
        () ->
            disagreeing
                .getLocalState()
                .catalog()
                .findTable(RelationName.createPublic("renamed"))
                .isPresent());
    assertThat(disagreeing.readVerifiedState(Duration.ofSeconds(3))).failsWithin(TIMEOUT);
    coordinators
        .get(0)
        .submitCommand(new Command.ChangeCatalog(4, Fixtures.createRootTable("later")), TIMEOUT)
        .join();

    disagreeing.close();
    transports.remove(DISAGREEING_INDEX).close();
    MoreFiles.deleteRecursively(
        createConfig(DISAGREEING_INDEX).dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
    startCoordinator(DISAGREEING_INDEX);
    assertThat(readTableName(DISAGREEING_INDEX)).isEqualTo("sales");
  }

  private void writeEarlierLog() throws IOException {
    List<RatisLog> logs = new ArrayList<>();
    List<MetadataStore> stores = new ArrayList<>();
    try {
      for (int index = 0; index < COORDINATOR_COUNT; index++) {
        stores.add(new MetadataStore());
        logs.add(startLog(index, stores.getLast()));
      }
      appendEntry(logs, 3, new Command.CreateCluster(7, 4, 2, 2));
      appendEntry(logs, 3, new Command.ChangeCatalog(1, Fixtures.createRootTable("sales")));
      appendEntry(
          logs,
          3,
          new Command.ChangeCatalog(2, new CatalogChange.CreateView(createView(), false, null)));
      appendEntry(
          logs,
          3,
          new Command.ChangeCatalog(
              3,
              new CatalogChange.RenameTable(
                  Fixtures.TABLE_ID, RelationName.createPublic("renamed"))));
      appendEntry(logs, 3, new Command.BeginBatch(1));
      InProcessCluster.waitUntil(
          () ->
              stores.stream()
                  .noneMatch(store -> store.getState().staging().openStagingIds().isEmpty()));
      logs.subList(0, DISAGREEING_INDEX).forEach(RatisLog::takeSnapshot);
      appendEntry(logs, 4, new Command.EndRestore());
      // A coordinator that lacks this entry may get the leader's snapshot instead, and then agrees.
      InProcessCluster.waitUntil(
          () -> logs.stream().map(log -> log.readStatus().lastEntry()).distinct().count() == 1);
    } finally {
      for (RatisLog log : logs) {
        log.close();
      }
      transports.values().forEach(Transport::close);
      transports.clear();
    }
  }

  private RatisLog startLog(int index, MetadataStore store) throws IOException {
    MetadataConfig config = createConfig(index);
    var raftDirectory = new RaftDirectory(RatisLog.getGroupDirectory(config));
    RatisLog log =
        new RatisLog(
            config,
            transports.get(index),
            new RatisStateMachine(raftDirectory, store, _ -> {}),
            new HistoryGuard(store));
    LogStatus emptyStatus = new LogStatus(0, LogPosition.NONE, LogPosition.NONE, -1, true, true);
    log.getGuard()
        .acceptStatuses(Maps.toMap(log.getMembers().ids(), _ -> emptyStatus), log.getMembers());
    return log;
  }

  private static View createView() {
    RelationName tableName = RelationName.createPublic("sales");
    return new View(
        1,
        RelationName.createPublic("report"),
        List.of(),
        "SELECT FROM sales",
        List.of(new View.Dependency(tableName, true, tableName, 1)),
        List.of(),
        null,
        List.of(),
        true,
        null);
  }

  /** Repeats the command until some coordinator is the leader. */
  private static void appendEntry(List<RatisLog> logs, int formatVersion, Command command) {
    InProcessCluster.waitUntil(
        () ->
            logs.stream()
                .anyMatch(
                    log -> {
                      try {
                        return log.appendEntry(
                                Cbor.encodeValue(new LogEntry(formatVersion, command, null)))
                            != null;
                      } catch (SqlException _) {
                        return false;
                      }
                    }));
  }

  private void startCoordinator(int index) {
    transports.put(index, createTransport(addresses.get(index)));
    var consensus =
        new RatisConsensus(createConfig(index), transports.get(index), new MetadataStore());
    consensus.setVerification(() -> true);
    coordinators.put(index, consensus);
  }

  private String readTableName(int index) {
    return coordinators
        .get(index)
        .readVerifiedState(TIMEOUT)
        .join()
        .catalog()
        .getTable(Fixtures.TABLE_ID)
        .name()
        .localName();
  }

  private MetadataConfig createConfig(int index) {
    return new MetadataConfig(
        index, addresses, directory.resolve("coordinator-" + index), 4, 2, 2, TIMEOUT);
  }

  private static Transport createTransport(Address address) {
    return new NettyTransport(address, ChannelSecurity.PLAINTEXT);
  }
}
