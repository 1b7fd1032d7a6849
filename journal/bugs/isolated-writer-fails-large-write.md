# A large write failed if its node could not reach other nodes

Found by a model, testing independently.

## How it showed

With one node cut off from the others, but not from the coordinator, an `UPDATE` got `40001` after 65 s.

## Cause

The job succeeded with one copy of its deltas. The second copy was made only after all jobs, when none could run again.

## Fix

A result with one holder counts only once it has been copied. If that fails for 10 s and another replica has not been tried, that one runs the job.

## Test

`isolated_writer_fails_large_write.py`.

## Cost

The statement took 17 s in that script. While a replica is down, the copies of its peers' jobs are made one job after another.
