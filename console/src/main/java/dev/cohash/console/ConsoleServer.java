package dev.cohash.console;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.cohash.common.error.SqlException;
import dev.cohash.common.error.SqlState;
import dev.cohash.pgwire.SessionFactory;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * Serves the routes that docs/api.md lists, one virtual thread per request.
 *
 * <p>Credentials travel only in the Authorization header, and no response sets a cookie or asks a
 * browser for a password, so a request that another site causes has no authority.
 */
public final class ConsoleServer implements AutoCloseable {
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'";

  static {
    // The JDK's server takes its limits only from system properties. Times are in seconds.
    Map.of(
            "jdk.httpserver.maxConnections", "2000",
            "sun.net.httpserver.maxIdleConnections", "1000",
            "sun.net.httpserver.maxReqHeaderSize", "32768",
            "sun.net.httpserver.maxReqTime", "30",
            // Counts from the end of the request, so it exceeds the longest cohash.deadline.
            "sun.net.httpserver.maxRspTime", "3900",
            "sun.net.httpserver.nodelay", "true")
        .forEach(System.getProperties()::putIfAbsent);
  }

  private interface Handler {
    Response handleRequest(Request request) throws IOException;
  }

  private record Route(String method, Handler handler) {}

  private final HttpServer server;
  private final String hostName;
  private final Map<String, Route> routes = new HashMap<>();

  private ConsoleServer(HttpServer server, String hostName) {
    this.server = server;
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
      PrometheusRegistry metrics,
      BooleanSupplier isReady)
      throws IOException {
    HttpServer server;
    if (tlsContext == null) {
      server = HttpServer.create(address, 0);
    } else {
      HttpsServer tlsServer = HttpsServer.create(address, 0);
      tlsServer.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
      server = tlsServer;
    }
    ConsoleServer console = new ConsoleServer(server, address.getHostString());
    console.addRoutes(sessions, metrics, isReady);
    server.createContext("/", console::handleExchange);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
    return console;
  }

  public int getPort() {
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void addRoutes(
      SessionFactory sessions, PrometheusRegistry metrics, BooleanSupplier isReady) {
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
    addPost("/api/v1/sql", request -> sql.runSql(authenticator.authenticateUser(request), request));
    addPost(
        "/api/v1/cancel",
        request -> sql.cancelRequest(authenticator.authenticateUser(request), request));
  }

  private void addGet(String path, Handler handler) {
    routes.put(path, new Route("GET", handler));
  }

  private void addPost(String path, Handler handler) {
    routes.put(path, new Route("POST", handler));
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response;
      try {
        checkHost(exchange.getRequestHeaders().getFirst("Host"));
        response = findHandler(exchange).handleRequest(new Request(exchange));
      } catch (RuntimeException e) {
        response = Response.createError(e);
      }
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType());
      headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set("Cross-Origin-Resource-Policy", "same-origin");
      headers.set("Referrer-Policy", "no-referrer");
      headers.set("Cache-Control", "no-store");
      if (response.status() == 401) {
        headers.set("WWW-Authenticate", "Bearer");
      }
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status(), -1);
      } else {
        exchange.sendResponseHeaders(response.status(), response.body().length);
        exchange.getResponseBody().write(response.body());
      }
    }
  }

  private Handler findHandler(HttpExchange exchange) {
    String path = exchange.getRequestURI().getPath();
    Route route = routes.get(path);
    if (route == null) {
      throw new HttpException(404, "no resource has the path " + path);
    }
    String method = exchange.getRequestMethod();
    if (!route.method().equals(method.equals("HEAD") ? "GET" : method)) {
      exchange.getResponseHeaders().set("Allow", route.method());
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
    if (server instanceof HttpsServer || hostHeader == null) {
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
