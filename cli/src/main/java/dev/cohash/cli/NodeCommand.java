package dev.cohash.cli;

import dev.cohash.launcher.YoungGenerationResizer;
import dev.cohash.node.DataNode;
import dev.cohash.node.NodeConfig;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Runs a data node in the foreground.",
    defaultValueProvider = ConfigurationFile.class)
final class NodeCommand implements Callable<Integer> {
  @Mixin private ServerOptions server;

  @Option(
      names = "--host",
      paramLabel = "HOST",
      description = "The address to listen on and to register.")
  private String host = Address.LOOPBACK_HOST;

  @Option(names = "--port", paramLabel = "PORT", description = "0 binds any free port.")
  private int port;

  @Option(
      names = "--fault-injection",
      description = "Accepts requests to delay replicas. Only for benchmarks and tests.")
  private boolean faultInjection;

  @Override
  public Integer call() throws Exception {
    ChannelSecurity security = server.createChannelSecurity(host);
    YoungGenerationResizer.startThread();
    return server.runServer(
        () ->
            DataNode.start(
                new NodeConfig(
                    server.id,
                    server.getLocation(),
                    server.dataDirectory,
                    new Address(host, port),
                    server.getCoordinatorAddresses(),
                    security,
                    faultInjection)));
  }
}
