package dev.cohash.pgwire;

import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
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
  private static final long STACK_BYTES = 16 << 20; // Reserved only; deep plans recurse.

  /** Connections beyond the session limit that may be cancelling a query or being refused. */
  private static final int SPARE_CONNECTION_COUNT = 256;

  private final SessionFactory sessionFactory;
  private final @Nullable SSLContext tlsContext;
  private final int maxSessionCount;
  private final ScramAuthenticator authenticator;
  private final ServerSocket serverSocket = new ServerSocket();
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private final Map<Long, ClientSession> sessionsByCancelKey = new ConcurrentHashMap<>();
  private final SecureRandom random = new SecureRandom();

  private PgServer(
      SessionFactory sessionFactory, @Nullable SSLContext tlsContext, int maxSessionCount)
      throws IOException {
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
    PgServer server = new PgServer(sessionFactory, tlsContext, maxSessionCount);
    server.serverSocket.setReuseAddress(true);
    server.serverSocket.bind(address, maxSessionCount);
    Thread.ofPlatform().name("pgwire-accept").daemon().start(server::acceptConnections);
    return server;
  }

  public int getPort() {
    return serverSocket.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    serverSocket.close();
    sockets.forEach(PgServer::closeSocket);
  }

  private void acceptConnections() {
    while (!serverSocket.isClosed()) {
      try {
        Socket socket = serverSocket.accept();
        if (sockets.size() >= maxSessionCount + SPARE_CONNECTION_COUNT) {
          socket.close();
          continue;
        }
        sockets.add(socket);
        Thread.ofPlatform()
            .name("pgwire-" + socket.getPort())
            .daemon()
            .stackSize(STACK_BYTES)
            .start(() -> serveConnection(socket));
      } catch (IOException e) {
        if (!serverSocket.isClosed()) {
          LOG.warn("Accepting a connection failed", e);
        }
      }
    }
  }

  private void serveConnection(Socket socket) {
    CompletableFuture<Boolean> authenticated = new CompletableFuture<>();
    var _ =
        authenticated
            .completeOnTimeout(false, AUTHENTICATION_TIMEOUT.toSeconds(), TimeUnit.SECONDS)
            .thenAccept(
                succeeded -> {
                  if (!succeeded) {
                    closeSocket(socket);
                  }
                });
    Handshake handshake = new Handshake(socket, tlsContext);
    try (socket) {
      socket.setTcpNoDelay(true);
      socket.setKeepAlive(true);
      try {
        switch (handshake.readRequest()) {
          case Handshake.CancelRequest(long cancelKey) -> {
            ClientSession session = sessionsByCancelKey.get(cancelKey);
            if (session != null) {
              session.cancelStatement();
            }
          }
          case Handshake.SessionRequest request ->
              serveSession(handshake.getSocket(), request.parameters(), authenticated);
        }
      } catch (FatalProtocolException e) {
        sendFatalError(handshake.getSocket(), e.getError());
      } catch (SqlException e) {
        sendFatalError(handshake.getSocket(), e);
      }
    } catch (IOException e) {
      LOG.debug("Connection from {} ended", socket.getRemoteSocketAddress(), e);
    } finally {
      authenticated.complete(false);
      sockets.remove(socket);
    }
  }

  private void serveSession(
      Socket socket, Map<String, String> parameters, CompletableFuture<Boolean> authenticated)
      throws IOException {
    if (sessionsByCancelKey.size() >= maxSessionCount) {
      throw new SqlException(
          SqlState.TOO_MANY_CONNECTIONS,
          "the coordinator already has its limit of %d connections".formatted(maxSessionCount));
    }
    MessageReader reader = new MessageReader(new BufferedInputStream(socket.getInputStream()));
    MessageWriter writer = new MessageWriter(socket.getOutputStream());
    authenticator.authenticateUser(
        parameters.getOrDefault("user", ""), socket.getInetAddress(), reader, writer);
    authenticated.complete(true);
    writer.writeAuthentication(0, "");
    writer.flush();
    long cancelKey = random.nextLong() >>> 1; // Clients show the upper half as a process id.
    try (ClientSession session =
        sessionFactory.openSession(parameters, notice -> sendNotice(writer, notice))) {
      sessionsByCancelKey.put(cancelKey, session);
      writer.writeBackendKey(cancelKey);
      new QueryProtocol(session, reader, writer).serveMessages();
    } finally {
      sessionsByCancelKey.remove(cancelKey);
    }
  }

  private static void sendNotice(MessageWriter writer, Notice notice) {
    try {
      writer.writeNotice(notice);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void sendFatalError(Socket socket, SqlException error) throws IOException {
    MessageWriter writer = new MessageWriter(socket.getOutputStream());
    writer.writeError("FATAL", error);
    writer.flush();
  }

  private static void closeSocket(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Closing the connection from {} failed", socket.getRemoteSocketAddress(), e);
    }
  }
}
