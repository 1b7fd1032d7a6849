package dev.cohash.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cohash.pgwire.SessionFactory;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Base64;
import java.util.List;
import java.util.Map;

/**
 * Loads and links the classes of HTTP, JSON and sessions before a client's deadline includes that.
 * See journal/first-requests.md.
 */
public final class ConsoleWarmUp {
  /** SHOW has rows even before the cluster is formed. The last statement causes an error. */
  private static final List<String> SCRIPTS =
      List.of(
          "SHOW cohash.deadline",
          "SELECT count(*) FROM generate_series(1, $1::integer); SELECT $1::integer / 0");

  /** Without a quorum, a third of this delays the start. */
  private static final String DEADLINE = "600ms";

  private ConsoleWarmUp() {}

  /** Sends statements that read no table to a temporary server on the loopback interface. */
  public static void sendRequests(
      SessionFactory sessions, SavedQueryStore savedQueries, String user, String password)
      throws IOException {
    InetAddress host = InetAddress.getLoopbackAddress();
    try (ConsoleServer server =
        ConsoleServer.start(
            new InetSocketAddress(host, 0),
            null,
            sessions,
            savedQueries,
            new PrometheusRegistry(),
            () -> false)) {
      for (String script : SCRIPTS) {
        try (Socket socket = new Socket(host, server.getPort())) {
          socket
              .getOutputStream()
              .write(formatRequest(user + ":" + password, script).getBytes(UTF_8));
          socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        }
      }
    }
  }

  private static String formatRequest(String credentials, String script) {
    String body =
        Response.MAPPER.writeValueAsString(
            Map.ofEntries(
                Map.entry("sql", script),
                Map.entry("parameters", List.of("2")),
                Map.entry("settings", Map.of("cohash.deadline", DEADLINE)),
                Map.entry("compact", true)));
    return String.join(
        "\r\n",
        "POST /api/v1/sql HTTP/1.1",
        "Host: localhost",
        "Connection: close",
        "Authorization: Basic " + Base64.getEncoder().encodeToString(credentials.getBytes(UTF_8)),
        "Content-Type: application/json",
        "Content-Length: " + body.getBytes(UTF_8).length,
        "",
        body);
  }
}
