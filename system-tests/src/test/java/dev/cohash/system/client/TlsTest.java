package dev.cohash.system.client;

import static dev.cohash.system.Sql.assertSqlState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.cohash.cli.Main;
import dev.cohash.launcher.CredentialsGenerator;
import dev.cohash.launcher.SqlUrl;
import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.Credentials;
import dev.cohash.rpc.NettyTransport;
import dev.cohash.rpc.Request;
import dev.cohash.rpc.Transport;
import dev.cohash.rpc.TransportException;
import dev.cohash.system.SalesFixture;
import dev.cohash.system.Sql;
import dev.cohash.system.TestCluster;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsTest {
  record Probe() implements Request<Acknowledgement> {}

  private static Credentials credentials;

  @BeforeAll
  static void createCredentials(@TempDir Path directory) {
    credentials = new Credentials(directory.resolve("credentials"));
    assertThat(
            Main.createCommandLine()
                .execute(
                    "credentials",
                    "--directory",
                    credentials.directory().toString(),
                    "--hosts",
                    "127.0.0.1,localhost"))
        .isZero();
  }

  @Test
  void keepsSecretsPrivateAndUnchanged() throws IOException {
    Path keyFile = credentials.getKeyFile(Credentials.CLUSTER_NAME);
    String key = Files.readString(keyFile);

    CredentialsGenerator.createCredentials(credentials, List.of("localhost"));

    assertThat(keyFile).hasContent(key);
    assertThat(Files.getPosixFilePermissions(keyFile))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void servesOnlyProcessesThatHoldTheClusterKey(@TempDir Path otherDirectory) throws IOException {
    Credentials otherCluster = new Credentials(otherDirectory);
    CredentialsGenerator.createCredentials(otherCluster, List.of());
    AtomicInteger servedCount = new AtomicInteger();
    try (Transport server =
        new NettyTransport(Address.createLoopback(0), credentials.createChannelSecurity())) {
      server.registerBlockingHandler(
          Probe.class,
          _ -> {
            servedCount.incrementAndGet();
            return new Acknowledgement();
          });
      SslContextBuilder trustsServer =
          SslContextBuilder.forClient()
              .endpointIdentificationAlgorithm(null)
              .trustManager(credentials.getCertificateFile(Credentials.CLUSTER_NAME).toFile());
      ChannelSecurity withoutKey = toSecurity(trustsServer.build());
      ChannelSecurity withServerKey =
          toSecurity(
              trustsServer
                  .keyManager(
                      credentials.getCertificateFile(Credentials.SERVER_NAME).toFile(),
                      credentials.getKeyFile(Credentials.SERVER_NAME).toFile())
                  .build());

      sendProbe(server, credentials.createChannelSecurity());
      for (ChannelSecurity outsider :
          List.of(
              ChannelSecurity.PLAINTEXT,
              otherCluster.createChannelSecurity(),
              withoutKey,
              withServerKey)) {
        assertThatThrownBy(() -> sendProbe(server, outsider))
            .hasCauseInstanceOf(TransportException.class);
      }
    }
    assertThat(servedCount).hasValue(1);
  }

  @Test
  void requiresTlsOfSqlClients(@TempDir Path directory) throws IOException, SQLException {
    try (TestCluster cluster =
            TestCluster.start(
                directory,
                2,
                4,
                credentials.createChannelSecurity(),
                credentials.createServerContext().orElseThrow());
        Connection connection =
            SqlUrl.openConnection(
                cluster.getSqlUrl()
                    + "?channelBinding=require&sslmode=verify-full&sslrootcert="
                    + credentials.getCertificateFile(Credentials.SERVER_NAME))) {
      Sql.execute(
          connection,
          "SET cohash.deadline = '1min'; CREATE TABLE numbers (n integer PRIMARY KEY) DISTRIBUTED BY (n); INSERT INTO numbers VALUES (1), (2)");

      assertThat(Sql.queryColumn(connection, "SELECT sum(n) FROM numbers")).containsExactly("3");
      assertSqlState(
          "28000", () -> SqlUrl.openConnection(cluster.getSqlUrl() + "?sslmode=disable"));
      assertThat(sendScramHeader(cluster, "n,,")).contains("r=nonce");
      assertThat(sendScramHeader(cluster, "y,,")).contains("channel binding negotiation error");
    }
  }

  /** The property {@code clients.psql} selects the program. */
  @Test
  void bindsTheChannelAndCancelsAQueryOfPsql(@TempDir Path directory)
      throws IOException, SQLException, InterruptedException {
    String psql = System.getProperty("clients.psql", "psql");
    assumeTrue(new ProcessBuilder("env", psql, "--version").start().waitFor() == 0);
    try (TestCluster cluster =
            TestCluster.start(
                directory,
                2,
                4,
                credentials.createChannelSecurity(),
                credentials.createServerContext().orElseThrow());
        Connection connection = cluster.openConnection()) {
      Sql.execute(connection, "CREATE TABLE sales AS SELECT * FROM generate_series(1, 4000) id");
      Path output = directory.resolve("psql.log");
      Process client =
          new ProcessBuilder(
                  psql,
                  "--no-psqlrc",
                  "--command=SET cohash.deadline = '10min'",
                  "--command=" + SalesFixture.ENDLESS_QUERY,
                  cluster.getSqlUrl() + "?channel_binding=require&sslmode=require")
              .redirectErrorStream(true)
              .redirectOutput(output.toFile())
              .start();
      await().atMost(Duration.ofMinutes(1)).until(() -> SalesFixture.hasRunningQuery(connection));

      assertThat(cluster.runClient("sh", "-c", "kill -INT " + client.pid())).isEmpty();

      assertThat(client.waitFor()).isOne();
      assertThat(output).content().contains("canceling statement due to user request");
    }
  }

  @Test
  void refusesToListenBeyondLoopbackWithoutCredentials(@TempDir Path directory) {
    StringWriter errors = new StringWriter();

    int exitCode =
        Main.createCommandLine()
            .setErr(new PrintWriter(errors))
            .execute(
                "node",
                "--id=0",
                "--data-directory=" + directory,
                "--coordinators=127.0.0.1:0",
                "--host=0.0.0.0");

    assertThat(exitCode).isOne();
    assertThat(errors.toString()).contains("refusing to listen on 0.0.0.0 without --credentials");
  }

  /** Returns the reply to a first message of SCRAM-SHA-256, without -PLUS, inside TLS. */
  private static String sendScramHeader(TestCluster cluster, String header) throws IOException {
    SslContext context =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(credentials.getCertificateFile(Credentials.SERVER_NAME).toFile())
            .build();
    try (WireClient client =
        new WireClient(URI.create(cluster.getSqlUrl()), ((JdkSslContext) context).context())) {
      assertThat(client.readDescription()).isEqualTo("R");
      return client.startScram(header);
    }
  }

  private static ChannelSecurity toSecurity(SslContext clientContext) {
    return (channel, _) -> channel.pipeline().addLast(clientContext.newHandler(channel.alloc()));
  }

  private static void sendProbe(Transport server, ChannelSecurity security) {
    try (Transport client = new NettyTransport(Address.createLoopback(0), security)) {
      client.sendRequest(server.getLocalAddress(), new Probe(), Duration.ofSeconds(30)).join();
    }
  }
}
