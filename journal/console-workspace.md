# Saved queries, the history, the editor and workbooks

## The problem

A team could not keep or share a query. The only history on the server was `cohash.queries`, whose 2,000 rows are shared by all roles
and held in memory. A spreadsheet read the text `007` of an export as 7. Charts drew the first 1,000 rows and the first 10 series by
name, so a query ordered by date lost its latest dates. None of the rejected options below was built or timed.

## Saved queries

| Option | Assessment |
|---|---|
| The browser's local storage, with the text in the link | No server change. But another browser, or another coordinator's address, has none of them, and the text outlives a logout. |
| A file on the coordinator | Lost with one disk, absent from backups, and different behind a load balancer. |
| A table | Each save would be a load version, and each role would need a row filter for writes. |
| The catalog | Chosen. Replication, backups and the heap limit exist already. The cost: a save is a catalog change, which waits for the witnesses, so there is no automatic saving. |

A link holds a random id in its fragment, and knowing it is the only right needed to read the text. The page removes the id from the address once it
has read it, since a reload would otherwise replace the edits.

## The history

| Option | Assessment |
|---|---|
| Search the query log | Up to 512 MiB per view, and other roles still rotate it away. |
| The catalog | A Raft entry for each query. |
| A file per role id | Chosen. A query only adds to a bounded queue, and a thread appends once a second. The cost: each coordinator has its own history. |

The id, not the name, selects the file, so a new role does not inherit the history of a dropped namesake.

## The editor

CodeMirror 5 is plain scripts and style sheets, and runs under the page's policy unchanged, Trusted Types included. Version 6 is the more
active one, but the WebJar of its SQL package was not available, and its modules need a bundler or an import map. Completion opens only on
Ctrl+Space, so that Enter never inserts a name unasked. Several selections are reduced to one, since an empty last one would run the whole text.

## Workbooks

The page sends back the rows that it holds, because running the query again would give another sample. No WebJar of `exceljs` or `write-excel-file` was
available, so the coordinator converts them, with fastexcel: 130 kB, and it writes rows as they are parsed. That route takes 16 MiB,
from the same 32 MiB that bodies already shared.

A wrong guess: that the library keeps every string. Its plain inline strings lack `xml:space="preserve"`, without which a reader may trim them, so
text with outer white space is written as rich text. Control characters, and text such as `_x0041_`, are escaped first.

An export of 70,000 rows and 11 columns took 1.5 s from the click, in one run on three shared cores. openpyxl read back `007`, `=1+1`, outer spaces and a
16-digit integer as text. No file was opened in Excel.

## Remaining work, in order

1. One history across coordinators, and in backups.
2. History entries for statements that fail before they start, and a timing of failed queries that separates queueing from execution.
3. A list of the queries that a group role shares, and a way for an admin to list or reassign a role's saved queries before dropping it.
4. Charts of a result that exceeds the export limit see only its first rows.
