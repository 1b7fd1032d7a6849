package dev.cohash.console;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.pgwire.PgServer;
import dev.cohash.pgwire.SessionFactory;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerExpectContinueHandler;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.ssl.SslHandler;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/**
 * Serves the routes that docs/api.md lists. Each request has a platform thread, which the kernel
 * preempts; on a virtual thread, a long plan would hold a carrier that Raft and dispatch need.
 *
 * <p>Credentials travel only in the Authorization header, and no response sets a cookie or asks a
 * browser for a password, so a request that another site causes has no authority.
 */
public final class ConsoleServer implements AutoCloseable {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  private static final int MAX_CONNECTION_COUNT = 2000;
  private static final int MAX_LARGE_BODY_COUNT = 48;
  private static final int MAX_HEADER_BYTES = 32 << 10;

  private interface Handler {
    Response handleRequest(Request request) throws IOException;
  }

  private record Route(String method, Handler handler) {}

  private final EventLoopGroup eventLoop =
      new MultiThreadIoEventLoopGroup(
          1, Thread.ofPlatform().name("http-io").daemon().factory(), NioIoHandler.newFactory());
  private final ExecutorService workers =
      Executors.newCachedThreadPool(
          Thread.ofPlatform().name("http-", 0).daemon().stackSize(PgServer.STACK_BYTES).factory());
  private final ChannelGroup connections = new DefaultChannelGroup(eventLoop.next());
  private final Semaphore largeBodyPermits = new Semaphore(MAX_LARGE_BODY_COUNT);
  private final @Nullable SSLContext tlsContext;
  private final String hostName;
  private final Map<String, Route> routes = new HashMap<>();
  private int port;

  private ConsoleServer(@Nullable SSLContext tlsContext, String hostName) {
    this.tlsContext = tlsContext;
    this.hostName = hostName;
  }

  /**
   * Starts a server, which speaks only HTTPS if it has a {@code tlsContext}.
   *
   * @param isReady whether the coordinator can answer queries
   */
  public static ConsoleServer start(
      InetSocketAddress address,
      @Nullable SSLContext tlsContext,
      SessionFactory sessions,
      SavedQueryStore savedQueries,
      PrometheusRegistry metrics,
      BooleanSupplier isReady)
      throws IOException {
    ConsoleServer console = new ConsoleServer(tlsContext, address.getHostString());
    console.addRoutes(sessions, savedQueries, metrics, isReady);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(console.eventLoop)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<SocketChannel>() {
                  @Override
                  protected void initChannel(SocketChannel channel) {
                    console.acceptConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      console.close();
      throw new IOException(
          "cannot listen on %s: %s".formatted(address, binding.cause().getMessage()),
          binding.cause());
    }
    console.port = ((InetSocketAddress) binding.channel().localAddress()).getPort();
    return console;
  }

  public int getPort() {
    return port;
  }

  @Override
  public void close() {
    var _ = eventLoop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    workers.shutdown();
  }

  private void acceptConnection(SocketChannel channel) {
    if (connections.size() >= MAX_CONNECTION_COUNT) {
      var _ = channel.close();
      return;
    }
    connections.add(channel);
    if (tlsContext != null) {
      SSLEngine engine = tlsContext.createSSLEngine();
      engine.setUseClientMode(false);
      channel.pipeline().addLast(new SslHandler(engine, workers));
    }
    channel
        .pipeline()
        .addLast(
            new HttpServerCodec(new HttpDecoderConfig().setMaxHeaderSize(MAX_HEADER_BYTES)),
            new HttpServerExpectContinueHandler(),
            new HttpConnection(this::answerRequest, workers, largeBodyPermits));
  }

  private void addRoutes(
      SessionFactory sessions,
      SavedQueryStore savedQueries,
      PrometheusRegistry metrics,
      BooleanSupplier isReady) {
    Authenticator authenticator = new Authenticator(sessions);
    SqlEndpoint sql = new SqlEndpoint(sessions);
    StaticFiles.listFiles().forEach((path, file) -> addGet(path, _ -> file));
    addGet("/health/live", _ -> Response.createJson(200, Map.of("status", "live")));
    addGet(
        "/health/ready",
        _ ->
            isReady.getAsBoolean()
                ? Response.createJson(200, Map.of("status", "ready"))
                : Response.createJson(503, Map.of("status", "starting")));
    addGet(
        "/metrics",
        request -> {
          authenticator.authenticateUser(request);
          ByteArrayOutputStream body = new ByteArrayOutputStream();
          PrometheusTextFormatWriter.create().write(body, metrics.scrape());
          return new Response(200, PrometheusTextFormatWriter.CONTENT_TYPE, body.toByteArray());
        });
    addPost("/api/v1/login", authenticator::issueToken);
    addPost("/api/v1/logout", authenticator::revokeToken);
    addGet(
        "/api/v1/user",
        request ->
            Response.createJson(200, Map.of("user", authenticator.authenticateUser(request))));
    addPost(
        "/api/v1/sql", request -> sql.runSql(authenticator.authenticateSqlUser(request), request));
    addPost(
        WorkbookEndpoint.PATH,
        request -> {
          authenticator.authenticateUser(request);
          return WorkbookEndpoint.createWorkbook(request);
        });
    addPost(
        "/api/v1/cancel",
        request -> sql.cancelRequest(authenticator.authenticateUser(request), request));
    addSavedQueryRoutes(authenticator, new SavedQueryEndpoint(savedQueries));
  }

  private void addSavedQueryRoutes(Authenticator authenticator, SavedQueryEndpoint queries) {
    addGet(
        "/api/v1/queries", request -> queries.listQueries(authenticator.authenticateUser(request)));
    addPost(
        "/api/v1/queries/find",
        request -> queries.findQuery(authenticator.authenticateUser(request), request));
    addPost(
        "/api/v1/queries/save",
        request -> queries.saveQuery(authenticator.authenticateUser(request), request));
    addPost(
        "/api/v1/queries/delete",
        request -> queries.deleteQuery(authenticator.authenticateUser(request), request));
  }

  private void addGet(String path, Handler handler) {
    routes.put(path, new Route("GET", handler));
  }

  private void addPost(String path, Handler handler) {
    routes.put(path, new Route("POST", handler));
  }

  private FullHttpResponse answerRequest(Request request) {
    HttpHeaders headers = new DefaultHttpHeaders();
    Response response;
    try {
      if (request.refusal() != null) {
        throw request.refusal();
      }
      checkHost(request.head().headers().get("Host"));
      response = findHandler(request.head(), headers).handleRequest(request);
    } catch (IOException | RuntimeException e) {
      response = Response.createError(e);
    }
    headers.set("Content-Type", response.contentType());
    headers.setInt("Content-Length", response.body().length);
    headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Cross-Origin-Resource-Policy", "same-origin");
    headers.set("Referrer-Policy", "no-referrer");
    headers.set("Cache-Control", "no-store");
    if (response.status() == 401) {
      headers.set("WWW-Authenticate", "Bearer");
    }
    return new DefaultFullHttpResponse(
        HttpVersion.HTTP_1_1,
        HttpResponseStatus.valueOf(response.status()),
        Unpooled.wrappedBuffer(response.body()),
        headers,
        EmptyHttpHeaders.INSTANCE);
  }

  private Handler findHandler(HttpRequest request, HttpHeaders responseHeaders) {
    String path = new QueryStringDecoder(request.uri()).rawPath();
    Route route = routes.get(path);
    if (route == null) {
      throw new HttpException(404, "no resource has the path " + path);
    }
    String method = request.method().name();
    if (!route.method().equals(method.equals("HEAD") ? "GET" : method)) {
      responseHeaders.set("Allow", route.method());
      throw new HttpException(
          405, "%s requires %s, not %s".formatted(path, route.method(), method));
    }
    return route.handler();
  }

  /**
   * Refuses a host name that a third party could have pointed at this server (DNS rebinding). With
   * TLS the certificate does that, and any name that it covers is valid.
   */
  private void checkHost(@Nullable String hostHeader) {
    if (tlsContext != null || hostHeader == null) {
      return;
    }
    String host;
    try {
      host = HostAndPort.fromString(hostHeader).getHost();
    } catch (IllegalArgumentException e) {
      throw new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed Host header", null, e);
    }
    if (!InetAddresses.isInetAddress(host)
        && !host.equalsIgnoreCase("localhost")
        && !host.equalsIgnoreCase(hostName)) {
      throw new HttpException(
          421, "the Host header is \"%s\"; use %s or localhost".formatted(host, hostName));
    }
  }
}
