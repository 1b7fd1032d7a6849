# A BI tool that does not name itself drops the label

Open. Found by a model, testing clients.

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

## What remains

Only a person knows that a connection is a chart's. The [role for BI tools](../../docs/answers.md#bi-tools) states that, and
`test_superset.py` shows that a chart then gets no estimate.
