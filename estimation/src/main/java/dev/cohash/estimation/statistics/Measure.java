package dev.cohash.estimation.statistics;

import dev.cohash.common.plan.Variable;
import dev.cohash.estimation.manifest.Covariate;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The columns that hold the moments of one SUM or COUNT. With y its value in a sampling unit and x
 * a covariate, they reduce y², x·y and |y| over the counted units outside outlier partitions.
 *
 * @param covariate the one that estimates the total by itself
 * @param covariateProducts also has the row count if the total is part of a smooth expression
 * @param outlierTotal the sum of y over the outlier partitions; null if there is none
 * @param outlierSquares likewise the sum of y²
 * @param contributingUnitCount the counted units in which y is neither 0 nor NULL; null unless a
 *     condition selects the rows of the total
 */
public record Measure(
    Variable total,
    Covariate covariate,
    Variable squares,
    Map<Covariate, Variable> covariateProducts,
    Variable maxMagnitude,
    @Nullable Variable outlierTotal,
    @Nullable Variable outlierSquares,
    @Nullable Variable contributingUnitCount) {}
