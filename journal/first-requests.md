# The first requests after a coordinator starts

## The problem

On an idle machine, the [independent check](independent-check.md) had one late response of 2,090: an HTTP error after 0.67 s, under a deadline of 0.4 s.
Earlier runs had the same pattern. `QueryWarmUp` covered parsing, planning and estimation, but no session, HTTP or JSON code. A deadline cannot
interrupt class loading, and the response is encoded after the deadline has been checked.

## Measurement

One of three coordinators was killed and restarted. Two seconds after it listened, it got five requests with the check's `parcel_totals`, on 2 nodes and 40 partitions.
The builds alternated, three times each, at a load average of about 36 on 32 cores, so the class counts (`-Xlog:class+load`) are more reliable than the times.

| Request | Before: ms; classes loaded | With `ConsoleWarmUp` |
|---|---|---|
| The first, over HTTP | 464, 328, 349; 483 | 164, 140, 150; 162 |
| The first over HTTP, after three through the PostgreSQL protocol | 212, 160, 151; 149 | 77, 85, 80; 0 |
| The first, through the PostgreSQL protocol | 187, 111, 116; 379 | 156, 159, 171; 226 |
| The second over HTTP | 65, 45, 43; 2 | 71, 50, 68; 0 to 3 |

The warm-up sends two requests to a temporary server on the loopback interface, under a random password. The start took 7.6 to 10.7 s without it, and 7.6 to 11.3 s with it.
The PostgreSQL protocol showed no gain in time. Most classes that remain are those of dispatch, which needs nodes. The 0.67 s itself was not reproduced.

Two wrong guesses:

- That the password hash was a large part. The start computes two verifiers, so that code is warm, and every later request repeats the hash within about 50 ms in all.
- The first measurement found only 49 classes in the HTTP path, because it polled `/health/ready`, which loads the codec.

## A second cause, found by reading

Every role but `admin`, which the check uses, is read through a quorum at login, with a fixed timeout of 1 s. Each HTTP request logs in, also with a token. So without a quorum,
every HTTP query with a deadline of 1 s or less was refused, and late. The login now waits only for the query's own share of its deadline, a third.

For that, the `cohash.deadline` of the body is decoded before authentication, and nothing else of it. The alternative was to authenticate against the last known role, and confirm it once the session
is open. That hashes a changed password twice, and gives a wrong password another response time than a right one.

A login that is delayed after wrong passwords is still late. Ending that delay at a deadline that the client chooses would weaken the throttle.
