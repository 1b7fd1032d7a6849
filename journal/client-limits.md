# What one client can hold

## The problem

A read-only user could end a coordinator by not reading results, and stall it with long HTTP queries. Nobody could stop
a query whose client was gone.

The runs below used one coordinator with a 1 GiB heap and two nodes, each JVM told that it has 4 processors, on a
shared 32-core machine with a load average of about 20 to 30. The table has 2 million rows. A second role ran a small
aggregate in a loop, with the 3 s deadline. Each cell is one run unless it says otherwise.

## Memory

| Version | 24 unread results, 0.8 s apart | 8 exports at once | 24 unread results at once |
|---|---|---|---|
| bd0cb08 | Exits | Not run | Not run |
| Unsent results reserve from the pool, and a role gets a third (499d5d6) | Exits | Not run | Not run |
| Partial results are charged too (6556cce) | Survives; the other role: 35 exact, 1 refused | Survives; 2 complete, 6 get an error; 21 exact | Exits |
| Label columns are charged, and a large result does not wait (2d59a7c) | Survives; 12 exact, 3 approximate | Survives; 2 complete; 11 exact, 1 approximate | Survives 3 of 3; 19 exact, 4 approximate |

The wrong guess was that the unsent results were the whole problem. Charging only them gained nothing. The last two
changes were made together, by reading, so their separate gains are unknown: the label columns are 7 vectors as long as
the result, and a result that waits for the pool is already on the heap, uncounted. The last row was measured while
tests ran beside it. The other role's slowest answer there took 2.4 s, against 0.3 s when idle: it is protected from
failure, not from delay. Exports that do not fit fail instead of queueing, and a table is not streamed.

The pool revokes its largest reservation, which does not stop a role with many small ones. `ClientMemory` therefore
refuses a large request once the role's *other* connections hold a third of the pool, which still lets a lone large
export run. Its sizes for parse trees and JSON are estimates, not measurements.

A revoked connection first got a second to send its error. A test showed that the waiting query revokes *itself* after
half a second, so a connection that is blocked in a write is now closed at once.

## Disconnects

A connection's thread is busy in its statement. A reader thread for each connection would add a copy and a hand-off to
every `COPY`, and was not built. Instead, every 200 ms, a connection whose statement is running looks ahead in its
input for the end, behind any pipelined messages. Short queries pay nothing.

The JDK's HTTP server cannot report a disconnect before the response is written, so Netty replaced it, and requests
moved from virtual to platform threads. Beside 6 long HTTP queries:

| Version | The other role's query |
|---|---|
| bd0cb08 | Refused after 8.5 s |
| Netty and platform threads | 31 exact answers; median 0.06 s, slowest 0.10 s |

## Stopping another session

A process id modulo the number of coordinators names its coordinator, so a signal is one request and needs no shared
table. Expressions have no side effects, so the parser takes `pg_cancel_backend(x)` out of the select list: the query
selects the ids, and the session then signals them.

## Wrong passwords

A delay after each failure does not slow parallel guesses, and a lockout lets anyone lock a role out. `LoginThrottle`
gives each role and address one failure a second, and a right password waits as long as a wrong one. Each address also has
[a limit over all role names](bugs/password-guesses-over-roles.md).
