package dev.cohash.dispatch.exchange;

import dev.cohash.rpc.Address;
import dev.cohash.rpc.Transport;
import java.util.concurrent.Executor;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;

/**
 * What the exchanges of a node use.
 *
 * @param addresses returns the address of a node id
 * @param workExecutor spills blocks, off the event loop
 * @param random must not repeat its values after a restart
 */
public record ExchangeEnvironment(
    int nodeId,
    Transport transport,
    IntFunction<Address> addresses,
    Executor workExecutor,
    RandomGenerator random) {}
