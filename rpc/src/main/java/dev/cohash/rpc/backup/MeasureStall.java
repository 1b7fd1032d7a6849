package dev.cohash.rpc.backup;

import dev.cohash.rpc.Request;

/**
 * Asks for how long a node's disk has not responded, or its restore of a partition has been
 * blocked. The node observes both only while the request is repeated.
 */
public record MeasureStall() implements Request<MeasureStall.Response> {
  public record Response(long stallMillis) {}
}
