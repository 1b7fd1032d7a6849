package dev.cohash.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.coordinator.Coordinator;
import dev.cohash.coordinator.CoordinatorConfig;
import dev.cohash.launcher.ClusterStatus;
import dev.cohash.launcher.FreePorts;
import dev.cohash.launcher.SqlUrl;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.node.DataNode;
import dev.cohash.node.NodeConfig;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.cluster.Location;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import javax.net.ssl.SSLContext;

/**
 * One coordinator and its data nodes inside the test's JVM, with real sockets and disks. Tests that
 * kill or pause processes use {@link ProcessCluster}.
 */
public final class TestCluster implements AutoCloseable {
  public static final String PASSWORD = "test";
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final ChannelSecurity security;
  private final List<Address> coordinatorAddresses;
  private final Coordinator coordinator;
  private final Map<Integer, DataNode> nodes = new HashMap<>();

  private TestCluster(
      Path directory,
      int nodeCount,
      int partitionCount,
      Duration repairGracePeriod,
      ChannelSecurity security,
      SSLContext clientTls)
      throws IOException {
    this.directory = directory;
    this.security = security;
    coordinatorAddresses = List.of(Address.createLoopback(new FreePorts().choosePort(null)));
    coordinator =
        Coordinator.start(
            new CoordinatorConfig(
                new MetadataConfig(
                    0,
                    coordinatorAddresses,
                    directory.resolve("coordinator"),
                    partitionCount,
                    nodeCount,
                    MetadataConfig.DEFAULT_REPLICATION_FACTOR,
                    repairGracePeriod),
                Location.NONE,
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                PASSWORD,
                security,
                clientTls));
  }

  public static TestCluster start(Path directory, int nodeCount, int partitionCount)
      throws IOException {
    return start(directory, nodeCount, partitionCount, ChannelSecurity.PLAINTEXT, null);
  }

  public static TestCluster start(
      Path directory,
      int nodeCount,
      int partitionCount,
      ChannelSecurity security,
      SSLContext clientTls)
      throws IOException {
    return new TestCluster(
            directory,
            nodeCount,
            partitionCount,
            MetadataConfig.DEFAULT_REPAIR_GRACE_PERIOD,
            security,
            clientTls)
        .startNodes(nodeCount);
  }

  public static TestCluster start(
      Path directory, int nodeCount, int partitionCount, Duration repairGracePeriod)
      throws IOException {
    return new TestCluster(
            directory,
            nodeCount,
            partitionCount,
            repairGracePeriod,
            ChannelSecurity.PLAINTEXT,
            null)
        .startNodes(nodeCount);
  }

  private TestCluster startNodes(int nodeCount) {
    for (int nodeId = 0; nodeId < nodeCount; nodeId++) {
      startNode(nodeId);
    }
    awaitReplication();
    Sql.grantEstimatesToAdmin(getSqlUrl());
    return this;
  }

  public String getSqlUrl() {
    return "postgresql://admin:%s@127.0.0.1:%d/cohash"
        .formatted(PASSWORD, coordinator.getSqlPort());
  }

  public String getHttpUrl() {
    return "http://127.0.0.1:" + coordinator.getHttpPort();
  }

  public Connection openConnection() throws SQLException {
    return openConnection(new Properties());
  }

  /** Adds to {@code properties} a deadline that is long enough for any busy test machine. */
  public Connection openConnection(Properties properties) throws SQLException {
    properties.setProperty("options", "-c cohash.deadline=2min");
    return SqlUrl.openConnection(getSqlUrl(), properties);
  }

  /**
   * Runs a program, which finds the cluster in COHASH_URL and must succeed, and returns its output.
   */
  public String runClient(String... command) throws IOException, InterruptedException {
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("COHASH_URL", getSqlUrl());
    builder.environment().put("PGOPTIONS", "-c cohash.deadline=2min");
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s", output).isZero();
    return output;
  }

  public void startNode(int nodeId) {
    nodes.put(
        nodeId,
        DataNode.start(
            new NodeConfig(
                nodeId,
                Location.NONE,
                directory.resolve("node-" + nodeId),
                Address.createLoopback(0),
                coordinatorAddresses,
                security,
                true)));
  }

  public void stopNode(int nodeId) {
    nodes.remove(nodeId).close();
  }

  /** Returns when every partition has its full count of current replicas. */
  public void awaitReplication() {
    String problem = "";
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < START_TIMEOUT.toNanos(); ) {
      try (Connection connection = openConnection()) {
        ClusterStatus status = ClusterStatus.readStatus(connection);
        if (status.isFullyReplicated()) {
          return;
        }
        problem = status.formatSummary();
      } catch (SQLException e) {
        problem = e.getMessage();
      }
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(50));
    }
    throw new AssertionError("the cluster is not fully replicated: " + problem);
  }

  @Override
  public void close() throws IOException {
    try (Closer closer = Closer.create()) {
      closer.register(coordinator::close);
      nodes.values().forEach(node -> closer.register(node::close));
    }
  }
}
