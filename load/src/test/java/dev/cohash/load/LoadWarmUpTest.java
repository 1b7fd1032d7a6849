package dev.cohash.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.dispatch.coordinator.HealthMonitor;
import dev.cohash.dispatch.coordinator.QueryDispatcher;
import dev.cohash.load.context.LoadContext;
import dev.cohash.load.context.NodeSuspicions;
import dev.cohash.load.context.WriteEndpoint;
import dev.cohash.metadata.MetadataService;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoadWarmUpTest {
  @Test
  void needsNoNodeAndLeavesNothing(@TempDir Path metadataDirectory, @TempDir Path spoolDirectory) {
    try (Transport transport =
            new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT);
        MetadataService metadata =
            MetadataService.start(
                new MetadataConfig(
                    0,
                    List.of(transport.getLocalAddress()),
                    metadataDirectory,
                    8,
                    2,
                    MetadataConfig.DEFAULT_REPLICATION_FACTOR,
                    MetadataConfig.DEFAULT_REPAIR_GRACE_PERIOD),
                transport)) {
      LoadWarmUp.encodeBatches(
          new LoadContext(
              metadata,
              transport,
              new WriteEndpoint(
                  transport, new QueryDispatcher(transport, new HealthMonitor(transport))),
              new NodeSuspicions(_ -> false),
              spoolDirectory,
              Runnable::run,
              2,
              new Semaphore(0),
              Duration.ZERO,
              () -> false,
              Map.of(),
              null));

      assertThat(metadata.getLastKnownState().getLoadVersion()).isZero();
      assertThat(spoolDirectory).isEmptyDirectory();
    }
  }
}
