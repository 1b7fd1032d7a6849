package dev.cohash.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.cohash.launcher.CredentialsGenerator;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.Credentials;
import dev.cohash.rpc.cluster.Location;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help;
import picocli.CommandLine.Option;

/** What the {@code coordinator} and {@code node} commands have in common. */
final class ServerOptions {
  @Option(
      names = ConfigurationFile.OPTION_NAME,
      paramLabel = "FILE",
      description = "A file of NAME = VALUE lines, for the options that the command line omits.")
  @Nullable Path configurationFile;

  @Option(
      names = "--id",
      paramLabel = "ID",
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

  @Option(
      names = "--credentials",
      paramLabel = "DIRECTORY",
      description =
          "The keys for TLS. Default, on loopback only: a cluster key that is created in ~/.cohash/credentials.")
  private @Nullable Path credentialsDirectory;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "The zone of this process. A partition's replicas are in different zones.")
  private @Nullable String zone;

  @Option(names = "--rack", paramLabel = "NAME", description = "The rack, within the zone.")
  private @Nullable String rack;

  Location getLocation() {
    return new Location(checkLabel("--zone", zone), checkLabel("--rack", rack));
  }

  /** An unset shell variable or a stray space must not change the failure domain. */
  private static String checkLabel(String optionName, @Nullable String label) {
    checkArgument(
        label == null || (!label.isEmpty() && label.equals(label.strip())),
        "%s is \"%s\", but must not be empty, or start or end with white space",
        optionName,
        label);
    return Strings.nullToEmpty(label);
  }

  List<Address> getCoordinatorAddresses() {
    return coordinators.stream().map(Address::parseAddress).toList();
  }

  ChannelSecurity createChannelSecurity(String host) throws IOException {
    if (credentialsDirectory != null) {
      return new Credentials(credentialsDirectory).createChannelSecurity();
    }
    checkLoopback(host, "--credentials");
    return CredentialsGenerator.createUserCredentials().createChannelSecurity();
  }

  /** Returns null if clients connect without TLS, which is allowed only on loopback. */
  @Nullable SSLContext createClientTls(String host) throws IOException {
    SSLContext context =
        credentialsDirectory == null
            ? null
            : new Credentials(credentialsDirectory).createServerContext().orElse(null);
    if (context == null) {
      checkLoopback(host, "server.crt in the --credentials directory");
    }
    return context;
  }

  private static void checkLoopback(String host, String missingItem) throws IOException {
    if (!InetAddress.getByName(host).isLoopbackAddress()) {
      throw new IllegalArgumentException(
          "refusing to listen on %s without %s; see \"cohash credentials\""
              .formatted(host, missingItem));
    }
  }

  /**
   * Runs a server until the process is terminated, as the only user of the data directory. There is
   * no shutdown sequence: every stop takes the path of a crash, so that path is the tested one.
   */
  int runServer(Callable<AutoCloseable> starter) throws Exception {
    Path lockFile =
        Files.createDirectories(
                dataDirectory,
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")))
            .resolve("process.lock");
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
