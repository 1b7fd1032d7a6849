package dev.cohash.rpc.replication;

import dev.cohash.common.access.Revocation;
import dev.cohash.rpc.Request;
import java.util.List;

/** Asks a node for the revocations after {@code catalogVersion} that its assignments have had. */
public record ListRevocations(long clusterId, long catalogVersion)
    implements Request<ListRevocations.Response> {
  public record Response(List<Revocation> revocations) {}
}
