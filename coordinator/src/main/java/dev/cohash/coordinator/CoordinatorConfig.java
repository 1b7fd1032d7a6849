package dev.cohash.coordinator;

import dev.cohash.common.catalog.Role;
import dev.cohash.metadata.raft.MetadataConfig;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.cluster.Location;
import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a coordinator process.
 *
 * @param sqlAddress where it accepts PostgreSQL clients; port 0 binds a free port
 * @param httpAddress where it serves the console, the API and metrics
 * @param adminPassword the password of the role {@code admin}
 * @param security protects the traffic with other processes of the cluster
 * @param clientTls if present, SQL and HTTP clients must use TLS
 */
public record CoordinatorConfig(
    MetadataConfig metadata,
    Location location,
    InetSocketAddress sqlAddress,
    InetSocketAddress httpAddress,
    String adminPassword,
    ChannelSecurity security,
    @Nullable SSLContext clientTls) {
  public static final String ADMIN_USER = Role.BOOTSTRAP.name();

  @Override
  public String toString() {
    return "CoordinatorConfig[metadata=%s, sqlAddress=%s]".formatted(metadata, sqlAddress);
  }
}
