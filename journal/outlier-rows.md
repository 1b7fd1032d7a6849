# Enormous rows

## Problem

Five rows with 1% of a total each are in five of 4,000 partitions. Most 5% samples contain none, so the
textbook interval covers 65%, and [splitting](heavy-keys.md) cannot divide one row. The manifest shows that
such a row exists, and in which partition, but not to which group it belongs.

## Options

| Design | What it does |
|---|---|
| Bound | A missing outlier partition adds its largest family to the bounds of every group. An included one is counted and not scaled. |
| Keep | The loader sends each enormous row to one further partition, which every node holds and every answer includes. |
| Bound and ask | The first design, and a sample whose size Cohash chooses also includes the outlier partitions. **Chosen.** |

Keeping was built as a prototype in commit `32634b4` and removed in `bb7f7c5`. It has the production planner,
estimator, engine and storage, with its own routing and no network. It handles only tables without children, which is
the best case for the design. A row is enormous at 20 times the largest value of a typical partition.

At that commit, `mvn -pl system-tests -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=EnormousRowComparisonTest
-Dcohash.compareDesigns=true` gives coverage and median half-width for 1,000 partitions, 100,000 customers and 200 draws:

| Query | Design | 5% | 50% | 90% | 99.8% |
|---|---|---:|---:|---:|---:|
| Sums by region, five enormous rows | bound | 99.8%, ±39% | 98.5%, ±17% | 96.8%, ±1.0% | 98.4%, ±0.17% |
| | keep | 98.2%, ±15% | 96.7%, ±3.0% | 96.7%, ±1.0% | 98.6%, ±0.17% |
| A region with an enormous return | bound | 100%, ±48% | 100%, ±22% | 98.5%, ±1.2% | 99.5%, ±0.20% |
| | keep | 97.5%, ±18% | 95.5%, ±3.6% | 94.5%, ±1.2% | 99.0%, ±0.20% |
| Sums by region of Pareto(1.3) values | bound | 99.9%, ±55% | 99.6%, ±22% | 98.7%, ±4.1% | 98.7%, ±0.26% |
| | keep | 98.0%, ±26% | 98.2%, ±7.0% | 97.2%, ±2.0% | 98.0%, ±0.27% |

## Why the rows are not kept

Keeping is 2 to 6 times narrower when half or more of the partitions are missing, and no narrower at 99.8%, where
a cluster normally runs. Its costs do not depend on availability:

- **It breaks co-location.** A kept row is away from its family. The prototype's *exact* count of customers was 100,023
  instead of 100,000. Each customer with a kept row would have to become a split key, whose windows and self-joins
  run on the coordinator and of which a table has at most 100.
- **The loader cannot know what is enormous.** The same data in 200 batches kept 320 rows instead of 23, since early
  batches have small maxima, and stored rows never move.
- **It cannot replace the bounds.** A return that arrives after its order must be stored with that order. Heavy keys
  that are not split need the allowance too.

So the question was when half of the partitions are missing. With two replicas that is rarely an outage. It is
overload or `cohash.max_error`, and then the outlier partitions are up and merely were not asked. Their totals are
never scaled, so asking them on purpose biases nothing. A sample that Cohash sizes now adds them, up to a quarter of
its size. On a cluster of two nodes, with the data above and 200 queries for the sums by region:

| `cohash.max_error` | Partitions asked, bounds alone | With the outliers asked | Coverage, half-width |
|---|---:|---:|---:|
| 20% | 878 | 67 | 98.2%, ±14.8% |
| 10% | 857 | 230 | 97.1%, ±6.0% |

That is the width of the kept rows (±15% at 5%) with no change to loads or storage. What remains of the other design's
advantage is an outage of more than a tenth of the partitions, and these exceptions:

- `cohash.sample_percent` stays a purely random sample, so that it can measure the bounds.
- A query with several fragments adds nothing: they share one sample, which would not be random for the others.
  Neither does one with a percentile or a distinct count.
- A partition that is an outlier by a heavy key is not added, since an overloaded query would wait for it.

## Enormous only in an expression

I assumed that checking each column finds every enormous row. A row with 15 times the largest quantity and 15 times
the largest price is under the threshold in both, and 225 times the largest product. The sum of its group covered
50.7% with half of the partitions (`HiddenOutlierTest`). Now each product, quotient or power is bounded over the
manifest's ranges of a partition, and that partition is an outlier at 20 times the typical bound: 98.7%. Evaluating all
partitions for every query would be too slow, so only the 32 with the most extreme value of each column are
candidates, and only above 2.7 times the typical one, the cube root of 20.

The first data set for this case did not show the defect: in a table without a parent any column may be constant within a
family, and the allowance for large families happened to cover it (100% at ±31% before, 99.3% at ±37% after).

## Estimating the missing outliers

A missing outlier partition was estimated at the ratio of the ordinary ones. Where 40 accounts dominate a filtered sum, the estimate was then little more than the seen total.
Scaling the outliers as a stratum of their own repairs that, but repeats a lone outlier in its group: under 1% of such groups kept their exact value. The weight (1 − 1/k)/(1 − 1/m) is how well each of m
counted units predicts the others when k contribute. It costs one more moment, only in queries with outliers.

| Mean estimate per true value, `large_accounts.sql` without its deletions, 200 draws | 5% | 50% | 90% |
|---|---:|---:|---:|
| Before | 0.15 | 0.55 | 0.91 |
| After | 0.89 | 1.00 | 1.00 |

At 5%, one sample in eight has no account. The interval did not change, so the estimate now lies near its upper end.
