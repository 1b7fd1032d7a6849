package dev.cohash.dispatch.exchange;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;
import java.util.List;

/**
 * Renews the leases of generations. It fails with the error of one that has failed on the node, and
 * with SQLSTATE 08006 if one is not open there.
 */
public record RenewExchanges(List<GenerationId> generationIds, int leaseMillis)
    implements Request<Acknowledgement>, ExchangeCommand {}
