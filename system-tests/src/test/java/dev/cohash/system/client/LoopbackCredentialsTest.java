package dev.cohash.system.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.cohash.cli.Main;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.Credentials;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.TransportException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Starts {@code cohash node} processes on loopback without {@code --credentials}. */
@Timeout(120)
class LoopbackCredentialsTest {
  /** Has no handler, so a node that accepts the connection replies with an error. */
  private record Probe() implements Request<Acknowledgement> {}

  @TempDir private Path directory;
  @AutoClose private final Transport coordinator = NettyTransport.start(Address.createLoopback(0));
  private final List<Process> nodes = new ArrayList<>();

  @AfterEach
  void stopNodes() {
    nodes.forEach(node -> node.destroyForcibly().onExit().join());
  }

  @Test
  void nodesThatStartTogetherAcceptOnlyTheKeyOfTheirUser() throws Exception {
    List<Address> addresses = List.of(startNode(directory), startNode(directory));
    Credentials credentials = new Credentials(directory.resolve(".cohash/credentials"));

    for (Address address : addresses) {
      waitUntilListening(address);
      assertThat(isProbeAnswered(address, ChannelSecurity.PLAINTEXT)).isFalse();
      assertThat(isProbeAnswered(address, credentials.createChannelSecurity())).isTrue();
    }
    assertThat(Files.getPosixFilePermissions(credentials.getKeyFile(Credentials.CLUSTER_NAME)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void nodeExitsIfItCannotCreateTheKey() throws Exception {
    startNode(Files.createFile(directory.resolve("regular-file")));

    assertThat(nodes.getFirst().waitFor()).isOne();
    assertThat(directory.resolve("node-0.log"))
        .content()
        .contains("cannot create a cluster key", "pass --credentials");
  }

  private Address startNode(Path homeDirectory) throws IOException {
    int port;
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = socket.getLocalPort();
    }
    int nodeId = nodes.size();
    nodes.add(
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "--add-modules=jdk.incubator.vector",
                "-XX:TieredStopAtLevel=1",
                "-Duser.home=" + homeDirectory,
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName(),
                "node",
                "--id=" + nodeId,
                "--port=" + port,
                "--data-directory=" + directory.resolve("node-" + nodeId),
                "--coordinators=" + coordinator.getLocalAddress())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("node-" + nodeId + ".log").toFile())
            .start());
    return Address.createLoopback(port);
  }

  private void waitUntilListening(Address address) throws IOException, InterruptedException {
    while (true) {
      assertThat(nodes).allMatch(Process::isAlive);
      try (Socket _ = new Socket(address.host(), address.port())) {
        return;
      } catch (ConnectException _) {
        Thread.sleep(50);
      }
    }
  }

  private static boolean isProbeAnswered(Address address, ChannelSecurity security) {
    try (Transport client = new NettyTransport(Address.createLoopback(0), security)) {
      return client
          .sendRequest(address, new Probe(), Duration.ofSeconds(30))
          .handle((_, failure) -> !(failure instanceof TransportException))
          .join();
    }
  }
}
