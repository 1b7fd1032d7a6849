# A BI tool that does not name itself drops the label

Fixed. Found by a model, testing clients.

## How it shows

Superset 4.1.2, under a role without `cohash.answer_mode = explicit`, charts estimates as plain numbers: 2,008 and 1,992 for two
counts of 2,000, at 50%. It receives the bounds and the label, and cuts the frame to the columns that it selected
(`df.iloc[:, 0 : len(labels_expected)]`).

## What was tried

**Recognizing the tool.** A relay recorded the connection of a chart. Its startup message has only `user` and `database`. The rest is the
probes of psycopg2 and SQLAlchemy, `set search_path = "public"`, and the query. A SQLAlchemy program that ran those two statements
sent the same bytes, apart from the password exchange, and printed the label.

So the server cannot tell the two apart, and they need opposite responses: the program is promised a labeled estimate by default,
and the chart must get an error. A rule on the spelling of that `set` would refuse such programs, and help with no other tool.

**A label that cannot be dropped** would have to be in the selected columns, which would change their types or values for every client.

**`explicit` as the default** closes the gap, and takes from every client the answers during an outage that the default mode exists for.

## The fix

Only a person knows that a connection is a chart's, so a role states it. What changed is the outcome of forgetting: `explicit` is now the
default, and the built-in role `analysts` opts in. Clients that are known to print every column keep `best_effort` under any role.
Roles of earlier formats join `analysts` where they are decoded, which covers snapshots, log entries and backups with one rule.

An earlier cluster may have its own role called `analysts`. Renaming it would break its logins, and making it the group would give
its access level to every other role. It keeps the name, and the built-in role is `pg_analysts` for as long as it exists.
Following the manual on such a cluster then gave a new analyst that role's access, through `IN ROLE analysts`. So it cannot have members.
