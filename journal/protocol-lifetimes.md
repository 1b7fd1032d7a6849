# Lifetimes in the PostgreSQL protocol

## The problem

Three orders of messages changed data against the client's intent. A portal that was bound before a `ROLLBACK`
still ran, and committed. After a failed Parse, Bind found the previous unnamed statement. An empty Query reported
"ready" without committing, so the next failure discarded a row that the client believed stored. The tests used only
drivers, and a driver sends few of the legal orders.

## Comparing with PostgreSQL

`MessageSequenceTest` sends single messages to Cohash and to PostgreSQL 15, and compares every reply and the rows
that are stored afterwards. It has 14 written sequences whose replies are recorded, so the suite needs no PostgreSQL,
and 2,000 random ones that `system-tests/write-expected-results` runs.

The first version already had the three fixes, and the rules that we could recall from PostgreSQL's source.

| Version | Random sequences that differ |
|---|---:|
| First | 125 |
| Binding an empty statement fails in a failed transaction; `DISCARD ALL` is refused in a statement list; the comparison ignores the two differences below | 6 |
| The comparison also ignores `3B001` in a failed transaction, and the generator no longer describes the unnamed portal | 0 |

So the last step changed the test and not the server. Two differences are left on purpose, since neither changes an outcome:

- PostgreSQL sends a query's RowDescription before its run-time error. Cohash computes the result first.
- PostgreSQL keeps the unusable portal of a failed Query until the rollback. Executing it is an error in both, with
  different SQLSTATEs, and describing it succeeds only there.

Sequences in which Cohash refuses a rollback to a savepoint between two writes are skipped. Unknown names are reported at Describe, Bind
or Execute, not at Parse as in PostgreSQL; the sequences do not cover that.

A portal records how many savepoints precede it, and a statement that ends or splits a transaction returns the new
count (`StatementResult.TransactionControl`). The protocol therefore needs no savepoint names.

## Exports and BI tools

| Option for `COPY t TO` | Assessment |
|---|---|
| Label columns, as in a query | The earlier behavior: exit 0 with half the rows in an outage, and a file that does not load back. |
| Exact under `cohash.deadline` | Not built: a large table would always fail at 3 s. |
| Exact, like the query of an `INSERT` | Chosen. `COPY (query) TO` keeps its label columns. |

The round trip showed two more losses, by reading: a row of only empty strings was skipped as a blank line, and
U+FEFF at the start of the first value was dropped as a byte order mark.

A BI tool drops the label columns, so it needs the `explicit` mode. Metabase names itself by `SET application_name`
after connecting, so the default is derived at each use and not at startup. The guess that Superset also names itself
was wrong: conda-forge's package never mentions `application_name`. For it, only a role's default is safe.
Neither program was run; the tests send their settings through JDBC.

## CSV

FastCSV follows RFC 4180, in which a quote starts only a field, so `1, "a",b` kept its quotes. A splitter of our own
replaced it; its speed was not compared. PostgreSQL's rule alone would silently merge the two rows `1,5" pipe` and
`2,6" pipe`, so a quote that follows other text must close on its line. The file loader reads that quote as text, as
spreadsheets do. Afterwards, of 69 variants of a sample file, 48 gave the same rows, 6 differed as their change
implies, 15 were refused with a message, and none was misread.
