# The console and the HTTP API

## The problem

The wire format of an answer is made for programs: a query with two aggregates has 13 columns, and the
label is repeated on every row. An analyst needs to see at once whether a number is exact, how wrong it
may be, and which rows are in doubt. A second entrance to the cluster must also not become a second
implementation of SQL, roles and settings.

## The server

The API drives the same `SessionFactory` and `ClientSession` as the PostgreSQL protocol. Roles and TLS
were added to the coordinator afterwards, and needed no change in the console module.

The starting design named Netty and Micrometer. Sessions block, so Netty would have handed every request
to a virtual thread anyway; the JDK's server does that directly. Its one drawback is that its limits
are system properties. There is one monitoring system, so the Prometheus client is used without a facade.
Neither alternative was built at first. Netty has since replaced the JDK's server ([client-limits.md](client-limits.md)).

| Session model | Assessment |
|---|---|
| A session per login | `SET` would persist, as in psql. But an abandoned `BEGIN` holds a spool file, two tabs share a transaction, and a load balancer must be sticky. |
| A session per request | Chosen. Nothing outlives a request. The cost: a temporary table lasts for one run. |

| Credentials | Assessment |
|---|---|
| A cookie | Needs a CSRF token, and cookies ignore ports: any other service on `127.0.0.1` would receive it. |
| The browser's Basic prompt | The browser then adds the password to requests that other sites cause, and there is no logout. |
| A token in session storage | Chosen. No request has ambient authority. A script injected into the page could read it, so the page builds only text nodes, and its policy forbids inline scripts and requires Trusted Types. |

A token remembers the role's SCRAM stored key, so a password change on any coordinator revokes it
without a message. The `settings` of a request become startup parameters, among which `user` is the
identity; only `cohash.*` and `TimeZone` are let through, and a test sends `user`.

## One rendering

The shell is Java and the page is JavaScript. The rule is in Java once (`console.render`), and the API
returns the finished cells beside the raw values.

The label is read from the NOTICE, not from the columns, because an empty result and the `exact` mode
have only the notice. If the notice is suppressed, nothing is folded, so the label is never lost.

**Which columns are bounds** cannot be inferred from names, because of tables of price bands: `SELECT price, price_low, price_high`.
The label's notice [carries the layout](bugs/console-folds-stored-columns.md).

**Skewed intervals** were the wrong guess. The first rule printed `value ± error` only if one side was at
most twice the other, and `value (low to high)` otherwise, on the assumption that skew is rare. It is
routine, because the estimator allows for a large partition that it has not seen:

| Largest ratio shown as ± | Cells of one `sum` column in the other notation | Query |
|---|---:|---|
| 2 | 6 of 12 | 250 of 1,000 partitions |
| 4 | 2 of 10 | 3,000 of 4,000 partitions |
| 10 | 0 of 10 | The same |

A column in two notations was hard to read in the screenshots. The error is the longer side, so ± always
covers the interval, and overstates the shorter side; the chart and the tooltip show both sides. `max`,
whose interval has one side, still gets a range. The error is computed after the value is rounded, since
rounding the two independently can uncover an end; 20,000 random intervals test that.

A ratio of 10 was wrong in the other direction: 39,455 with bounds 25,304 to 149,171 read "40,000 ± 110,000", which
suggests a negative revenue. The limit is 2 again, and the notation is now chosen for a whole column, so that it
stays uniform. ± is also never used where it would allow a sign that the interval rules out.

The notice's "750 sampled" counts the partitions that were *left out*. Next to "250 of 1,000" it read as
a contradiction, so the banner says "not sampled". The partition map was first in index order, which
with three nodes paused was a checkerboard; it is now sorted by health.

## Export

Exporting through the server would have run the query again, and a second sample gives other numbers than
the analyst has just checked. The page exports what it holds, and refuses if that is truncated.

The page guards against spreadsheet formulas, and at first nothing else did. A customer can choose the text
`=HYPERLINK(...)` as a name, and an analyst opens exports in Excel.

| Option for `COPY TO` and the shell | Assessment |
|---|---|
| Guard all CSV | `COPY TO` followed by `COPY FROM` would change the text `-5%` to `'-5%`, and no reader can tell that apostrophe from a stored one. |
| Guard `--format csv` only | Scripts pipe it to other programs, as they do psql's `--csv`. |
| A format of its own, `spreadsheet` | Chosen. It also writes the byte order mark without which Excel misreads UTF-8. The cost: the user has to ask for it. |

## Metrics of data nodes

An operator could see whether a node was reachable, but not that its disk was filling. Neither of the
alternatives below was built.

| Option | Assessment |
|---|---|
| An HTTP port on each node | The usual Prometheus layout. But it is 2,000 more listeners that need certificates and passwords, and nodes know no roles. |
| Figures in each heartbeat | Heartbeats stay inside a cell, so they would need forwarding, and would grow even if nobody read them. |
| A coordinator polls when it is asked | Chosen. It uses the authenticated transport, and the same rows serve SQL and Prometheus. |

The poll shares the event loop with queries, so it sends a request every 0.25 ms, which is 0.5 s for 2,000 nodes,
and callers within 5 s share it. A node that does not respond has no row, so no stale figure is shown.

## The query log

Only queries of user tables are recorded; otherwise the cluster page's own polling would evict them.
`cohash.batches` joins this coordinator's commits with the batch ids in the replicated metadata. Users,
times and row counts of other coordinators' commits would have enlarged each of a million retained ids,
for a display.
