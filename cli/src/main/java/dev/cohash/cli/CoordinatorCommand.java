package dev.cohash.cli;

import dev.cohash.common.Checkpoints;
import dev.cohash.common.CoreThrottle;
import dev.cohash.coordinator.Coordinator;
import dev.cohash.coordinator.CoordinatorConfig;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.rpc.ChannelSecurity;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "coordinator",
    description = "Runs a coordinator in the foreground.",
    defaultValueProvider = ConfigurationFile.class)
final class CoordinatorCommand implements Callable<Integer> {
  @Mixin private ServerOptions server;

  @Option(
      names = "--sql-port",
      paramLabel = "PORT",
      description = "The port for PostgreSQL clients.")
  private int sqlPort = 5433;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "The port for the web console, the API and metrics.")
  private int httpPort = 8433;

  @Option(
      names = "--admin-password-file",
      required = true,
      paramLabel = "FILE",
      description = "Holds the password of the role admin.")
  private Path adminPasswordFile;

  @Option(
      names = "--nodes",
      paramLabel = "COUNT",
      showDefaultValue = Visibility.NEVER,
      required = true,
      description = "A new cluster places its partitions once this many nodes have registered.")
  private int nodeCount;

  @Option(
      names = "--partitions",
      paramLabel = "COUNT",
      description = "The partition count of a new cluster.")
  private int partitionCount = ClusterCommand.DEFAULT_PARTITION_COUNT;

  @Option(
      names = "--replication-factor",
      paramLabel = "COUNT",
      description = "2 or 3, for a new cluster.")
  private int replicationFactor = MetadataConfig.DEFAULT_REPLICATION_FACTOR;

  @Option(
      names = "--repair-grace-period",
      paramLabel = "SECONDS",
      description = "How long a node may be down before its replicas are rebuilt elsewhere.")
  private long repairGraceSeconds = MetadataConfig.DEFAULT_REPAIR_GRACE_PERIOD.toSeconds();

  @Override
  public Integer call() throws Exception {
    MetadataConfig metadata =
        new MetadataConfig(
            server.id,
            server.getCoordinatorAddresses(),
            server.dataDirectory,
            partitionCount,
            nodeCount,
            replicationFactor,
            Duration.ofSeconds(repairGraceSeconds));
    String host = metadata.coordinatorAddresses().get(server.id).host();
    ChannelSecurity security = server.createChannelSecurity(host);
    SSLContext clientTls = server.createClientTls(host);
    String adminPassword = Files.readString(adminPasswordFile).strip();
    if (adminPassword.isEmpty()) {
      throw new IllegalArgumentException(
          "the password file %s is empty".formatted(adminPasswordFile));
    }
    // A node has its own scheduler.
    Checkpoints.setThrottle(new CoreThrottle(Runtime.getRuntime().availableProcessors()));
    return server.runServer(
        () ->
            Coordinator.start(
                new CoordinatorConfig(
                    metadata,
                    server.getLocation(),
                    new InetSocketAddress(host, sqlPort),
                    new InetSocketAddress(host, httpPort),
                    adminPassword,
                    security,
                    clientTls)));
  }
}
