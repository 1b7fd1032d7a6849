# One slow large write stopped all others

Found by a model, in a stress test of 0.4.0.

## How it showed

Beside one analyst's `CREATE TABLE AS` with a careless join, another role's `INSERT` of 200,000 rows computed no row in 40 s.

## Cause

All jobs of a node shared a fixed pool of threads, and a thread was given up only at the end of a partition. The key checks of a commit used the same pool.

## Fix

`WriterScheduler` lets a job without a worker start one beside slow workers, as far as the memory allows, and roles alternate. The workers take turns on the writers' cores
through `CoreThrottle`. A turn is a span of time and no lock, so a worker that is blocked on a disk or on its coordinator stops nobody.

## Test

`slow_write_blocks_other_roles.py` (the `INSERT` takes 0.45 s) and `WriteSimulationTest`.

## Cost

Concurrent slow writes hold a worker's memory each, about 24 MiB and more, instead of waiting. With under half of the pool free, a further write of the same role still waits.
Key checks take no turns once they have started.
