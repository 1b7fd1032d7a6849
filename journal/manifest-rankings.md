# Sorting the manifest once

A model did this work.

## Problem
In a burst on 4,000 partitions, a quarter of the coordinator's samples were in code that reads the manifest. The ranking of *all* partitions was already cached.
But an interval needs the order statistics of the *missing* ones, a new subset for each query, so each query sorted 3,900 values for every statistic of every
column that it read. It fetched each value through three objects. The certainty stratum sorted 4,000 boxed indexes once more.

## Change
`ManifestProfile` keeps each statistic as a flat array, and its order over all partitions (`RankedValues`), from first use until the manifest is replaced.
The ranking of a subset is one pass over that order. The stratum's ranking is cached by the set of its covariates. No interval changes.

## Measurement
Four grouped and filtered queries with `sample_percent = 2`, in turn on one connection, over 2 million lines in 4,000 partitions.
The figure is the coordinator's CPU time per query without its compiler threads, in the last two of five series of 300. The machine had a load of about 60.

| Build, in the order of the runs | ms |
|---|--:|
| Before | 22.0, 25.3 (the second with the profiler) |
| After | 15.8, 15.2 |
| Before | 20.3, 18.6 |
| After | 15.9, 14.3 |

That is about a fifth less. A first answer still makes several passes over all partitions: to draw its sample, and for the sums of the missing ones.
