package dev.cohash.rpc;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ForkJoinPool;
import javax.net.ssl.SSLContext;

/**
 * A directory of PEM certificates and PKCS #8 keys. Every process presents {@code cluster.crt} and
 * trusts only that, so holding {@code cluster.key} is what makes it a member. Coordinators present
 * {@code server.crt}, if there is one, to SQL and HTTP clients; it grants no membership.
 */
public record Credentials(Path directory) {
  public static final String CLUSTER_NAME = "cluster";
  public static final String SERVER_NAME = "server";

  private static final String INTERNAL_PROTOCOL = "TLSv1.3";

  public Path getCertificateFile(String name) {
    return directory.resolve(name + ".crt");
  }

  public Path getKeyFile(String name) {
    return directory.resolve(name + ".key");
  }

  /** Returns mutual TLS for the traffic between processes. */
  public ChannelSecurity createChannelSecurity() throws IOException {
    File certificate = requireFile(getCertificateFile(CLUSTER_NAME));
    File key = requireFile(getKeyFile(CLUSTER_NAME));
    SslContext server =
        SslContextBuilder.forServer(certificate, key)
            .trustManager(certificate)
            .clientAuth(ClientAuth.REQUIRE)
            .protocols(INTERNAL_PROTOCOL)
            .build();
    // The certificate identifies the cluster and not a host, so there is no host name to verify.
    SslContext client =
        SslContextBuilder.forClient()
            .keyManager(certificate, key)
            .trustManager(certificate)
            .endpointIdentificationAlgorithm(null)
            .protocols(INTERNAL_PROTOCOL)
            .build();
    // A handshake takes milliseconds of CPU, and 2,000 at once would stall the event loop.
    return (channel, isClient) ->
        channel
            .pipeline()
            .addLast(
                (isClient ? client : server)
                    .newHandler(channel.alloc(), ForkJoinPool.commonPool()));
  }

  public boolean hasServerCertificate() {
    return Files.exists(getCertificateFile(SERVER_NAME));
  }

  /** Returns the TLS context for a coordinator's clients, or empty without a server certificate. */
  public Optional<SSLContext> createServerContext() throws IOException {
    if (!hasServerCertificate()) {
      return Optional.empty();
    }
    SslContext context =
        SslContextBuilder.forServer(
                getCertificateFile(SERVER_NAME).toFile(), requireFile(getKeyFile(SERVER_NAME)))
            .sslProvider(SslProvider.JDK)
            .build();
    return Optional.of(((JdkSslContext) context).context());
  }

  private static File requireFile(Path path) throws NoSuchFileException {
    if (!Files.isReadable(path)) {
      throw new NoSuchFileException(
          path.toString(), null, "missing or unreadable; \"cohash credentials\" creates it");
    }
    return path.toFile();
  }
}
