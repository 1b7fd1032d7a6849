package dev.cohash.metadata;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Transport;
import java.nio.file.Path;
import java.util.Collections;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoordinatorCountTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2"})
  void refusesAListThatOmitsAMember(int storedCount, int listedCount) {
    try (InProcessCluster cluster = new InProcessCluster(directory, storedCount, 2, 4)) {
      cluster.stopCoordinator(0);

      try (Transport transport =
          new NettyTransport(Address.createLoopback(0), ChannelSecurity.PLAINTEXT)) {
        MetadataConfig config =
            new MetadataConfig(
                0,
                Collections.nCopies(listedCount, transport.getLocalAddress()),
                cluster.getDirectory(0),
                4,
                2,
                2,
                MetadataConfig.DEFAULT_REPAIR_GRACE_PERIOD);
        assertThatThrownBy(() -> MetadataService.start(config, transport).close())
            .hasMessageEndingWith(
                "has %d coordinators, but --coordinators lists %d", storedCount, listedCount);
      }

      cluster.startCoordinator(0);
      cluster.awaitReady();
      cluster.loadBatch(0, "first");
      cluster.assertReplicas(0, "first");
    }
  }
}
