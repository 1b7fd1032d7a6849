package dev.cohash.launcher;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import dev.cohash.rpc.Credentials;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** Creates the secrets of a cluster. It never replaces one that exists. */
public final class CredentialsGenerator {
  /** Protects nothing: the key store exists for a moment, in a private directory. */
  private static final String KEY_STORE_PASSWORD = "transient";

  private CredentialsGenerator() {}

  public static Path getPasswordFile(Credentials credentials) {
    return credentials.directory().resolve("admin.password");
  }

  /**
   * Creates the admin password, the cluster's key and, unless {@code serverHosts} is empty, a
   * server certificate for those names and addresses.
   */
  public static void createCredentials(Credentials credentials, List<String> serverHosts)
      throws IOException {
    String alternativeNames =
        serverHosts.stream().map(CredentialsGenerator::formatAlternativeName).collect(joining(","));
    createPrivateDirectory(credentials.directory());
    if (!Files.exists(getPasswordFile(credentials))) {
      byte[] secret = new byte[16];
      new SecureRandom().nextBytes(secret);
      ClusterFile.writePrivateFile(
          getPasswordFile(credentials), HexFormat.of().formatHex(secret) + "\n");
    }
    createClusterCertificate(credentials);
    if (!serverHosts.isEmpty()) {
      createCertificate(
          credentials,
          Credentials.SERVER_NAME,
          List.of("-startdate", "-1d", "-validity", "3650", "-ext", "SAN=" + alternativeNames));
    }
  }

  /**
   * Returns {@code ~/.cohash/credentials}, with the cluster key that this user's loopback servers
   * share if they are given no credentials. The first of any number of processes creates the key.
   */
  public static synchronized Credentials createUserCredentials() throws IOException {
    Path directory = Path.of(System.getProperty("user.home"), ".cohash", "credentials");
    Credentials credentials = new Credentials(directory);
    try {
      createPrivateDirectory(directory);
      try (FileChannel lockFile =
              FileChannel.open(directory.resolve("creation.lock"), CREATE, WRITE);
          FileLock _ = lockFile.lock()) {
        createClusterCertificate(credentials);
      }
    } catch (IOException e) {
      throw new IOException(
          "cannot create a cluster key in %s (%s); pass --credentials, and see \"cohash credentials\""
              .formatted(directory, e),
          e);
    }
    return credentials;
  }

  private static void createPrivateDirectory(Path directory) throws IOException {
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
  }

  private static void createClusterCertificate(Credentials credentials) throws IOException {
    // Valid from long ago to far ahead, so that no wrong clock can cut a process off.
    createCertificate(
        credentials,
        Credentials.CLUSTER_NAME,
        List.of("-startdate", "1970/01/02", "-validity", "73000"));
  }

  private static String formatAlternativeName(String host) {
    checkArgument(
        InetAddresses.isInetAddress(host) || InternetDomainName.isValid(host),
        "\"%s\" is not a host name or an IP address",
        host);
    return (InetAddresses.isInetAddress(host) ? "ip:" : "dns:") + host;
  }

  /** The JDK has no public API that signs a certificate, so this runs its keytool. */
  private static void createCertificate(Credentials credentials, String name, List<String> options)
      throws IOException {
    if (Files.exists(credentials.getCertificateFile(name))) {
      return;
    }
    Path scratchDirectory = Files.createTempDirectory(credentials.directory(), ".keytool");
    Path storeFile = scratchDirectory.resolve("store.p12");
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-alias",
                name,
                "-dname",
                // OpenSSL tries only one trusted certificate of a subject.
                "CN=Cohash %s %s".formatted(name, UUID.randomUUID()),
                "-keyalg",
                "EC",
                "-groupname",
                "secp256r1",
                "-keystore",
                storeFile.toString(),
                "-storepass",
                KEY_STORE_PASSWORD));
    command.addAll(options);
    try {
      Process keytool = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(keytool.getInputStream().readAllBytes(), UTF_8);
      if (keytool.onExit().join().exitValue() != 0) {
        throw new IOException("keytool failed: " + output.strip());
      }
      KeyStore store = KeyStore.getInstance(storeFile.toFile(), KEY_STORE_PASSWORD.toCharArray());
      writePemFile(
          credentials.getKeyFile(name),
          "PRIVATE KEY",
          store.getKey(name, KEY_STORE_PASSWORD.toCharArray()).getEncoded());
      writePemFile(
          credentials.getCertificateFile(name),
          "CERTIFICATE",
          store.getCertificate(name).getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read the key that keytool generated", e);
    } finally {
      Files.deleteIfExists(storeFile);
      Files.delete(scratchDirectory);
    }
  }

  private static void writePemFile(Path path, String label, byte[] content) throws IOException {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    ClusterFile.writePrivateFile(
        path, "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, base64, label));
  }
}
