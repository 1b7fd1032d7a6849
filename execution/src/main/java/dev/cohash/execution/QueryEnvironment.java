package dev.cohash.execution;

import dev.cohash.common.catalog.Catalog;
import dev.cohash.common.manifest.Manifest;
import dev.cohash.common.query.FragmentRunner;
import dev.cohash.common.query.ResultSpooler;
import dev.cohash.engine.ExecutionContext;
import dev.cohash.estimation.AnswerMode;
import dev.cohash.estimation.VersionStatus;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one execution of a query depends on besides its plan.
 *
 * @param runner runs fragments at the load version of {@code manifest}; called from several threads
 * @param deadlineNanos the {@link System#nanoTime} value by which the answer must be ready
 * @param maxMissingGroups the maximum number of possibly missing rows in the answer
 * @param spooler stores a large exact result; null if the caller needs all rows in memory
 */
public record QueryEnvironment(
    Catalog catalog,
    Manifest manifest,
    FragmentRunner runner,
    long deadlineNanos,
    AnswerMode answerMode,
    int maxMissingGroups,
    VersionStatus versionStatus,
    ExecutionContext executionContext,
    @Nullable ResultSpooler spooler) {}
