package dev.cohash.pgwire;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.EOFException;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts PostgreSQL clients. Each connection has a platform thread and blocking I/O, which gives
 * COPY and large results backpressure; the kernel preempts a long final plan, so that it cannot
 * delay another session's deadline as it could on a virtual thread's carrier.
 */
public final class PgServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PgServer.class);
  private static final Duration AUTHENTICATION_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(20);
  private static final Duration PROGRESS_CHECK_INTERVAL = Duration.ofMillis(200);

  /** The stack of a thread that runs statements. It is only reserved; deep plans recurse. */
  public static final long STACK_BYTES = 16 << 20;

  /** Connections beyond the session limit that may be cancelling a query or being refused. */
  private static final int SPARE_CONNECTION_COUNT = 256;

  private final SessionFactory sessionFactory;
  private final @Nullable SSLContext tlsContext;
  private final int maxSessionCount;
  private final ThreadFactory connectionThreads;
  private final ScramAuthenticator authenticator;
  private final ServerSocket serverSocket = new ServerSocket();
  private final Set<ClientConnection> connections = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService progressChecker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pgwire-progress").daemon().factory());

  private PgServer(
      SessionFactory sessionFactory,
      @Nullable SSLContext tlsContext,
      int maxSessionCount,
      ThreadFactory connectionThreads)
      throws IOException {
    this.connectionThreads = connectionThreads;
    this.sessionFactory = sessionFactory;
    this.tlsContext = tlsContext;
    this.maxSessionCount = maxSessionCount;
    this.authenticator = new ScramAuthenticator(sessionFactory);
  }

  /** Listens on {@code address}. With a {@code tlsContext}, every session must use TLS. */
  public static PgServer start(
      InetSocketAddress address,
      SessionFactory sessionFactory,
      @Nullable SSLContext tlsContext,
      int maxSessionCount)
      throws IOException {
    return start(
        address,
        sessionFactory,
        tlsContext,
        maxSessionCount,
        Thread.ofPlatform().daemon().stackSize(STACK_BYTES).factory());
  }

  static PgServer start(
      InetSocketAddress address,
      SessionFactory sessionFactory,
      @Nullable SSLContext tlsContext,
      int maxSessionCount,
      ThreadFactory connectionThreads)
      throws IOException {
    PgServer server = new PgServer(sessionFactory, tlsContext, maxSessionCount, connectionThreads);
    server.serverSocket.setReuseAddress(true);
    server.serverSocket.bind(address, maxSessionCount);
    Thread.ofPlatform().name("pgwire-accept").daemon().start(server::acceptConnections);
    var _ =
        server.progressChecker.scheduleWithFixedDelay(
            server::checkConnections, 0, PROGRESS_CHECK_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    return server;
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
    progressChecker.shutdown();
    connections.forEach(ClientConnection::closeSocket);
  }

  /** An error must not escape, since it would cancel all later checks. */
  private void checkConnections() {
    for (ClientConnection connection : connections) {
      try {
        connection.checkProgress();
      } catch (RuntimeException | OutOfMemoryError e) {
        LOG.warn("Checking a connection failed", e);
      }
    }
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        if (connections.size() >= maxSessionCount + SPARE_CONNECTION_COUNT) {
          socket.close();
          continue;
        }
        ClientConnection connection = new ClientConnection(socket, WRITE_TIMEOUT);
        startConnection(socket, connection);
      } catch (IOException | OutOfMemoryError e) {
        if (!serverSocket.isClosed()) {
          LOG.warn("Accepting a connection failed", e);
          // Without a free file descriptor or thread, the next attempt would fail at once.
          Uninterruptibles.sleepUninterruptibly(ACCEPT_RETRY_DELAY);
        }
      }
    }
  }

  private void startConnection(Socket socket, ClientConnection connection) throws IOException {
    connections.add(connection);
    try {
      Thread thread = connectionThreads.newThread(() -> serveConnection(socket, connection));
      thread.setName("pgwire-" + socket.getPort());
      thread.start();
    } catch (OutOfMemoryError e) {
      connections.remove(connection);
      try (socket) {
        sendFatalError(
            socket.getOutputStream(),
            new SqlException(
                SqlState.INSUFFICIENT_RESOURCES, "could not start a thread for the connection"));
      }
      throw e;
    }
  }

  private void serveConnection(Socket socket, ClientConnection connection) {
    CompletableFuture<Boolean> authenticated = new CompletableFuture<>();
    var _ =
        authenticated
            .completeOnTimeout(false, AUTHENTICATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .thenAccept(
                succeeded -> {
                  if (!succeeded) {
                    connection.closeSocket();
                  }
                });
    Handshake handshake = new Handshake(socket, tlsContext);
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      try {
        switch (handshake.readRequest()) {
          case Handshake.CancelRequest(long cancelKey) -> {
            sessionFactory.cancelStatement(cancelKey);
            // libpq reports a failure unless TLS ends with close_notify.
            handshake.getSocket().shutdownOutput();
          }
          case Handshake.SessionRequest request ->
              serveSession(handshake.getSocket(), connection, request.parameters(), authenticated);
        }
      } catch (FatalProtocolException e) {
        sendFatalError(connection.openOutput(handshake.getSocket()), e.getError());
      } catch (SqlException e) {
        sendFatalError(connection.openOutput(handshake.getSocket()), e);
      }
    } catch (IOException e) {
      LOG.debug("Connection from {} ended", socket.getRemoteSocketAddress(), e);
    } finally {
      authenticated.complete(false);
      connections.remove(connection);
    }
  }

  private void serveSession(
      Socket socket,
      ClientConnection connection,
      Map<String, String> parameters,
      CompletableFuture<Boolean> authenticated)
      throws IOException {
    String user = parameters.getOrDefault("user", "");
    MessageReader reader = new MessageReader(connection.openInput(socket));
    MessageWriter writer = new MessageWriter(connection.openOutput(socket));
    authenticator.authenticateUser(
        user, socket.getInetAddress(), ChannelBinding.fromSocket(socket), reader, writer);
    authenticated.complete(true);
    writer.writeAuthentication(0, "");
    writer.flush();
    try (ClientMemory.Account memory =
            sessionFactory.getClientMemory().openAccount(user, connection::terminateConnection);
        ClientSession session =
            sessionFactory.openSession(
                parameters,
                new Client(
                    socket.getInetAddress(),
                    notice -> sendNotice(writer, notice),
                    _ -> {},
                    connection::terminateConnection,
                    memory,
                    WriteListener.NONE,
                    false))) {
      writer.writeBackendKey(session.getCancelKey());
      new QueryProtocol(session, connection, memory, reader, writer).serveMessages();
    } catch (EOFException | FatalProtocolException e) {
      writer.flush(); // The buffer ends with a whole message, which the error must follow.
      connection.checkTermination();
      throw e;
    }
  }

  private static void sendNotice(MessageWriter writer, Notice notice) {
    try {
      writer.writeNotice(notice);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void sendFatalError(OutputStream output, SqlException error) throws IOException {
    MessageWriter writer = new MessageWriter(output);
    writer.writeError("FATAL", error);
    writer.flush();
  }
}
