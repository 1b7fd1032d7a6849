# A full pool failed the small query of another role

Found by a model, in a stress test of 0.4.0.

## How it showed

While one role repeated oversized groupings, 2 to 20% of another role's reports got `54000`: "an exchange needs at least N bytes". Two runs of
CI did not show it, but only by chance: the code was unchanged, and the next run here failed 3 of 80 reports.

## Cause

Exchanges, encoded results, fragments and held groups are charged on the event loop, which cannot wait. They only tried to reserve, so whoever came last
failed. Also, a waiting request did not count the bytes of a revoked query as about to be free, so many waiters revoked ever smaller queries.

## Fix

`MemoryAccount.tryClaimBytes` selects the same victim as a waiting request, at once. Unless that is the requester, it exceeds the pool until the victim has stopped.
A request waits up to 2 s for revoked queries before it revokes another.

## Test

`full_pool_fails_exchange_of_other_role.py`, `MemoryPoolTest` and `ResultMemoryTest`.

## Cost

Charged memory can briefly reach 5/8 of the heap instead of half. A claim revokes without the quarter second in which memory might have become free.
A claim that would exceed the pool by over a quarter still fails.
