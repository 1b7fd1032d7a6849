package dev.cohash.node;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.ChannelSecurity;
import dev.cohash.rpc.cluster.Location;
import java.nio.file.Path;
import java.util.List;

/**
 * The start-up settings of a data node.
 *
 * @param id identifies the node across restarts
 * @param address the endpoint to listen on and to register; port 0 binds a free port
 * @param coordinators the internal addresses of all coordinators, in order of id
 * @param faultInjection whether the node accepts requests to delay its replicas. Off by default,
 *     because any peer could then slow every query; benchmarks and fault tests turn it on
 *     (journal/hedging.md).
 */
public record NodeConfig(
    int id,
    Location location,
    Path dataDirectory,
    Address address,
    List<Address> coordinators,
    ChannelSecurity security,
    boolean faultInjection) {
  public NodeConfig {
    coordinators = List.copyOf(coordinators);
  }
}
