package dev.cohash.dispatch.fault;

import dev.cohash.rpc.Acknowledgement;
import dev.cohash.rpc.Request;
import java.util.Map;

/**
 * Replaces the set of a node's replicas that delay every request. A node that was started without
 * fault injection refuses it with SQLSTATE 42501.
 */
public record DelayInjection(Map<Integer, Integer> delayMillisByPartition)
    implements Request<Acknowledgement> {}
