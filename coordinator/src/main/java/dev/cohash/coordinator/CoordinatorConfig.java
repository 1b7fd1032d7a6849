package dev.cohash.coordinator;

import dev.cohash.metadata.MetadataConfig;
import java.net.InetSocketAddress;

/**
 * The settings of a coordinator process.
 *
 * @param sqlAddress where it accepts PostgreSQL clients; port 0 binds a free port
 * @param httpAddress where it serves the console, the API and metrics
 * @param adminPassword the password of the role {@code admin}
 */
public record CoordinatorConfig(
    MetadataConfig metadata,
    InetSocketAddress sqlAddress,
    InetSocketAddress httpAddress,
    String adminPassword) {
  public static final String ADMIN_USER = "admin";

  @Override
  public String toString() {
    return "CoordinatorConfig[metadata=%s, sqlAddress=%s]".formatted(metadata, sqlAddress);
  }
}
