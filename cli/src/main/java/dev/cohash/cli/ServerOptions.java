package dev.cohash.cli;

import dev.cohash.rpc.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Help;
import picocli.CommandLine.Option;

/** What the {@code coordinator} and {@code node} commands have in common. */
final class ServerOptions {
  @Option(
      names = "--id",
      required = true,
      showDefaultValue = Help.Visibility.NEVER,
      description =
          "A node's number, or a coordinator's index in --coordinators. It never changes.")
  int id;

  @Option(names = "--data-directory", required = true, paramLabel = "DIRECTORY")
  Path dataDirectory;

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The internal addresses of all coordinators, in the same order everywhere.")
  private List<String> coordinators;

  List<Address> getCoordinatorAddresses() {
    return coordinators.stream().map(Address::parseAddress).toList();
  }

  static void checkLoopback(String host) throws IOException {
    if (!InetAddress.getByName(host).isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "refusing to listen on %s: traffic between processes is not authenticated, so only loopback addresses are allowed"
              .formatted(host));
    }
  }

  /**
   * Runs a server until the process is terminated, as the only user of the data directory. There is
   * no shutdown sequence: every stop takes the path of a crash, so that path is the tested one.
   */
  int runServer(Callable<AutoCloseable> starter) throws Exception {
    Path lockFile = Files.createDirectories(dataDirectory).resolve("process.lock");
    try (FileChannel channel =
        FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      // A predecessor that was just killed may hold the lock for a moment.
      for (int attemptIndex = 0; channel.tryLock() == null; attemptIndex++) {
        if (attemptIndex == 50) {
          throw new IOException("another process is using " + dataDirectory);
        }
        Thread.sleep(100);
      }
      try (AutoCloseable _ = starter.call()) {
        Thread.currentThread().join();
      }
    }
    return 0;
  }
}
