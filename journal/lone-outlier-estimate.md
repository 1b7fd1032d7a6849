# The estimate beside a missing outlier

## Problem

One row or customer may be 20 times as large as any other. If its partition is missing, the estimate of the group that has it is too low, inside valid bounds.

## Options

| Option | Outcome |
|---|---|
| Scale a counted outlier like any row | Unbiased over all samples, but right in none. With 5% of the data its group is 20 times too high in one sample, and too low in the others. |
| Show only bounds whenever an outlier is missing | Unbiased. But the manifest does not tell the outlier's group, so every group and every filtered total would be NULL, in nearly every small sample of skewed data. [Built](bugs/missing-outlier-biases-estimate.md) only where the outlier may change over 2% of the groups by over 10%. |
| Count it without scaling, and spread a missing one over all groups | Kept for all other values. |

## What the estimate is

Given that the outlier's partition was counted, every estimate is unbiased. Given that it is missing, the sum of a stored column is scaled to the manifest's sum, which includes the outlier.
The groups therefore add up to the right total. All but one are too high by the outlier's share of that total, and one is too low by the rest of the outlier.
No estimator can tell which one, because the sample is the same whichever group has it. Its bounds allow for the outlier in every group.

This is a bias for that one group. It is shown only if it is under 10%, or if the result has 50 or more groups.
