package dev.cohash.simulation;

import java.time.Duration;

/**
 * What a simulated network does to each message, independently. Unequal delays reorder messages.
 *
 * @param delayProbability the probability of a further delay, uniform up to {@code maxDelay}
 */
public record NetworkFaults(
    double lossProbability,
    double duplicateProbability,
    double delayProbability,
    Duration maxDelay) {
  public static final NetworkFaults NONE = new NetworkFaults(0, 0, 0, Duration.ZERO);
}
