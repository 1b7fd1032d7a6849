package dev.cohash.dispatch.protocol;

import dev.cohash.engine.profile.OperatorProfile;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of an attempt has gone, on the clock of the peer that reports it.
 *
 * @param elapsedNanos since the peer got the assignment
 * @param blockedNanos the time for which a replica kept a partition from being queued, because it
 *     was slow or lacked the load version
 * @param usage null from an aggregator
 * @param attempts of an aggregator: those that have ended since its previous report, and sometimes
 *     the open ones. Each replaces an earlier one with the same id.
 * @param operators the totals so far, if the task {@link Task#profilesOperators}
 */
public record Timings(
    long elapsedNanos,
    long blockedNanos,
    @Nullable TaskUsage usage,
    List<AttemptTiming> attempts,
    List<OperatorProfile> operators) {}
