package dev.cohash.rpc;

import com.google.common.net.HostAndPort;

/** The TCP endpoint at which a process accepts messages. */
public record Address(String host, int port) {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  /** Returns the loopback address with {@code port}; 0 binds a free port. */
  public static Address createLoopback(int port) {
    return new Address(LOOPBACK_HOST, port);
  }

  /** Parses {@code host:port}. */
  public static Address parseAddress(String text) {
    HostAndPort parsed = HostAndPort.fromString(text);
    if (!parsed.hasPort()) {
      throw new IllegalArgumentException("address \"%s\" has no port".formatted(text));
    }
    return new Address(parsed.getHost(), parsed.getPort());
  }

  @Override
  public String toString() {
    return HostAndPort.fromParts(host, port).toString();
  }
}
