package dev.cohash.estimation.statistics;

import dev.cohash.common.expression.Variable;
import dev.cohash.estimation.manifest.Covariate;
import org.jspecify.annotations.Nullable;

/**
 * The columns that hold the moments of one SUM or COUNT. With y its value in a partition and x the
 * covariate, they reduce y², x·y and |y| over the included partitions that are not outliers.
 *
 * @param outlierTotal the sum of y over the outlier partitions; null if there is none
 */
public record Measure(
    Variable total,
    Covariate covariate,
    Variable squares,
    Variable covariateProducts,
    Variable maxMagnitude,
    @Nullable Variable outlierTotal) {}
