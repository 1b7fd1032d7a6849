# Which test fails without each term

## Problem

Most terms of an interval overlap: on ordinary data any one can be deleted and the others still cover. A term that no test needs is either dead or unprotected.

## Method

Each row below is one edit of the source, compiled and run against all tests of the estimation module, then about 70, which took 27 s on one core.
The terms of aggregates of estimates are in [replicates.md](replicates.md).

| Removed | Failing tests | One of them |
|---|---:|---|
| Scaling by size, for scaling by unit count | 12 | `scalesByTheSizeOfWhatIsMissing` |
| Variance of the missing units, r·Σe² | 16 | `hasNearlyTheTrueErrorOnOrdinaryData` |
| Variance of the ratio, r²·Σe² | 13 | `hasNearlyTheTrueErrorOnOrdinaryData` |
| Covariances of totals | 1 | `cancelsTheErrorsOfTheTotalsOfAQuotient` |
| Student's quantile | 2 | `coversNormalResidualsOfThreeUnits` |
| The factor 1 + 1/d | 1 | `coversNormalResidualsOfThreeUnits` |
| Skew | 4 | `coversEveryCountOfEqualContributions` |
| Its size, from the sample | 1 | `allowsForAnUnseenSaleAtAnotherPrice` |
| Step | 5 | `coversEveryCountOfEqualContributions` |
| The step of a total | 2 | `allowsForOneOfSeveralLargeCustomersWhenLittleIsMissing` |
| The step of the size x | 1 | `allowsForOneOfSeveralRejectedCustomersWhenLittleIsMissing` |
| A divisor's relative margin | 1 | `allowsForASmallerDivisor` |
| A divisor's inflated share | 1 | `allowsForADivisorThatAMissingCustomerInflates` |
| Open bounds for a divisor of either sign | 1 | `hasNoBoundsIfADivisorMayHaveEitherSign` |
| Likely complete groups | 1 | `hasNoMarginIfAGroupIsLikelyComplete` |
| Their exception for groups that are summed again | 1 | `keepsTheMarginsOfGroupsThatAreSummedAgain` |
| The largest missing customers | 4 | `allowsForCustomersWhoDominateAGroup` |
| All but the first of them | 1 | `allowsForCustomersWhoDominateAGroup` |
| Their division among groups | 1 | `sharesOneCustomerAmongManyGroups` |
| Their effect on x | 1 | `allowsForACustomerThatTheFilterRejects` |
| That this effect is shared by all groups | 1 | `allowsInEveryGroupForAMissingCustomerOfAnother` |
| Seen dominant contributions | 1 | `learnsFromTheCustomersWhoDominateOtherGroups` |
| The sampling error beside an unseen amount | 6 | `addsTheSamplingErrorToAnUnseenContribution` |
| The wider margin of unaffected intervals | 3 | `missesAtMostAtTheLimitAndNotFarBelowIt` |
| Missing outliers | 4 | `allowsForMissingOutliersAndDoesNotScaleIncludedOnes` |
| An outlier partition's excess | 1 | `allowsForSeveralOutliersInOnePartition` |
| Not scaling included outliers | 2 | `allowsForMissingOutliersAndDoesNotScaleIncludedOnes` |
| Four deviations for a cut-off partition | 1 | `allowsForAFewPartitionsThatWereCutOff` |
| Its largest customer | 1 | `allowsForTheLargestCustomerOfACutOffPartition` |
| Hard bounds for many of them | 1 | `usesHardBoundsIfManyPartitionsWereCutOff` |
| Selection | 1 | `coversTheGroupWithTheHighestEstimate` |

## What it found

Two removals at first failed nothing: the inflated share and an outlier partition's excess. Writing the test for the first showed that the term was wrong. If missing customers
hold the share s of the estimated divisor and nothing of the true one, the quotient's error grows by 1/(1 − s). The code had 1 + s, its first-order approximation, and
the new test fails with it at s = 0.43.

Removal does not find a term that is present but too small. Fresh seeds and an independent test found two, each confirmed with 1,000 draws:

| Case | Coverage | Cause | After |
|---|---:|---|---:|
| Sums of 10 regions with five heavy keys, at half | 89.5% | A missing customer's effect on x was divided among the groups like its contribution, but it inflates all of them | 97.3% |
| A sum with refunds and 40 outlying customers, at 75% | 80.7% | Two shared a partition, and its excess was ignored for signed sums and products. It is now counted per column, in largest families. | 100% |

## A repeatable check

The removals above were edits by hand, and went stale with each new term. `estimation/src/test/resources/interval-terms.txt` now lists 105 of them, each with the test that must fail.
`TermMutationCheck` compiles each edit, loads the module anew, and expects an assertion error:

```sh
mvn -Dquick -pl estimation -am -Dtest=TermMutationCheck -Dsurefire.failIfNoSpecifiedTests=false test
```

Its first run had 84 entries. Seven terms had no test: the deviation of few replicates, summed distinct counts, three terms of a distinct count and two of an extreme.
The test of rounded estimates passed without its term, by a coincidence of its standard error.

Several new tests passed without their term at first. Rows with the price 2 made a customer of 15 rows an outlier, whose allowance covered everything.
A table in which every row is a new value is estimated exactly from the manifest's row count. So a test counts only after its term was removed.

## Terms that others masked

After further terms were added, seven terms of the replicates could be removed unnoticed. Harder sampled data would be masked again by the next term, so `ReplicateEnvelopeTest` gives the groups' errors directly and
checks the size of each term. The newer terms got entries too. Four have tests only in `system-tests`, which the check does not run: the weight of a self-join's pairs, the doubled margins of a near miss,
and the selection by decided rows and among first rows.
