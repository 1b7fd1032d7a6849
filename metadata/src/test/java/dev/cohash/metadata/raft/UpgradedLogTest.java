package dev.cohash.metadata.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.common.catalog.CatalogChange;
import dev.cohash.common.catalog.RelationName;
import dev.cohash.common.catalog.View;
import dev.cohash.common.codec.Cbor;
import dev.cohash.common.error.SqlException;
import dev.cohash.metadata.Fixtures;
import dev.cohash.metadata.InProcessCluster;
import dev.cohash.metadata.state.Command;
import dev.cohash.metadata.state.CommandResult;
import dev.cohash.metadata.state.MetadataStore;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Format 3 refuses to rename a table that a view reads, and format 4 does not. */
class UpgradedLogTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final RelationName TABLE_NAME = RelationName.createPublic("sales");

  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"5, false, sales", "4, false, renamed", "4, true, sales"})
  void refusedRenameHasTheOutcomeOnWhichTheNextReleaseActed(
      int nextFormatVersion, boolean isInSnapshot, String expectedName) throws IOException {
    MetadataStore store = new MetadataStore();
    try (Transport transport =
            new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
        RatisLog log = startLog(transport, store)) {
      InProcessCluster.waitUntil(() -> appendFirstEntry(log));
      appendChange(log, 1, Fixtures.createRootTable("sales"));
      appendChange(log, 2, new CatalogChange.CreateView(createView(), false, null));
      CatalogChange rename =
          new CatalogChange.RenameTable(Fixtures.TABLE_ID, RelationName.createPublic("renamed"));
      assertThat(appendEntry(log, 3, new Command.ChangeCatalog(3, rename)))
          .isInstanceOf(CommandResult.Rejected.class);
      if (isInSnapshot) {
        log.takeSnapshot();
      }

      assertThat(appendEntry(log, nextFormatVersion, new Command.EndRestore()))
          .isEqualTo(CommandResult.APPLIED);

      assertThat(store.getState().catalog().getTable(Fixtures.TABLE_ID).name().localName())
          .isEqualTo(expectedName);
    }
  }

  private RatisLog startLog(Transport transport, MetadataStore store) throws IOException {
    var config =
        new MetadataConfig(0, List.of(transport.getLocalAddress()), directory, 4, 2, 2, TIMEOUT);
    var stateMachine =
        new RatisStateMachine(
            new RaftDirectory(RatisLog.getGroupDirectory(config)), store, _ -> {});
    RatisLog log = new RatisLog(config, transport, stateMachine, new HistoryGuard(store));
    log.getGuard().acceptStatuses(Map.of(), log.getMembers());
    return log;
  }

  private static boolean appendFirstEntry(RatisLog log) {
    try {
      return appendEntry(log, 3, new Command.CreateCluster(7, 4, 2, 2))
          .equals(CommandResult.APPLIED);
    } catch (SqlException _) {
      return false; // No leader is elected yet.
    }
  }

  private static void appendChange(RatisLog log, long requestId, CatalogChange change) {
    assertThat(appendEntry(log, 3, new Command.ChangeCatalog(requestId, change)))
        .isEqualTo(CommandResult.APPLIED);
  }

  private static CommandResult appendEntry(RatisLog log, int formatVersion, Command command) {
    return log.appendEntry(Cbor.encodeValue(new LogEntry(formatVersion, command, null)));
  }

  private static View createView() {
    return new View(
        1,
        RelationName.createPublic("report"),
        List.of(),
        "SELECT FROM sales",
        List.of(new View.Dependency(TABLE_NAME, true, TABLE_NAME, 1)),
        List.of(),
        null,
        List.of(),
        true,
        null);
  }
}
