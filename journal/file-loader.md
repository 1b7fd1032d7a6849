# The file loader

## The problem

`COPY` follows PostgreSQL, which stores `1.234` in a `numeric(10,2)` as 1.23, drops the time of day from a
date and the offset from a timestamp, and ends a CSV file at a line `\.`, all without a word. A German
spreadsheet means 1,234 by that first value. Analysts' files need stricter reading than compatibility
allows, and the first load of 60 TB must survive failures without a person keeping track.

Times below are from 32 cores with a load average of 37 to 68 from other work, so only large differences
count.

## Where files are parsed

| Option | Assessment |
|---|---|
| Stream the bytes to `COPY`, with a column list from the header | No CPU on the client. But decimal commas, ignored columns and a list of all bad rows would each need a nonstandard `COPY` option, and Parquet needs a client parser anyway. Not built. |
| Parse on the client with the server's own splitter and type parsers, and send plain CSV | Chosen. One path serves CSV, Parquet and `--check`. Every value is parsed twice: the client used 80 CPU seconds for 20 million rows of 8 columns in a 48 MiB heap, about 4 µs a row. |

Key errors come from the server, which counts the lines that it receives. The client pads its output with
blank lines, so that each row is on the line that it has in the file. The first draft sent `COPY`'s text
format, where a row of empty strings is indistinguishable from such padding and would have been skipped;
CSV with an explicit NULL string has no such row.

## Ambiguity

A sample of five rows was saved in 75 ways that spreadsheets, Windows and people produce. None was
misread, in either version:

| Version | Same rows | Other rows or spaces, as the change implies | Refused with a cause |
|---|---:|---:|---:|
| `1.234` between semicolons or tabs always needs `--decimal-separator` | 47 | 6 | 22 |
| The first unambiguous number, such as `4,50`, fixes the separator for the file | 49 | 6 | 20 |

The first rule refused ordinary tab-separated files for one weight of `1.234`. Under the
second, a later number that contradicts the separator is an error. Between commas nothing is inferred:
a quoted `"1,2"` may be a list. The same inference was not applied to dates, because `13/02/2024` may come
after thousands of ambiguous rows, and the file is read once. An unknown column stays an error: with a
nullable column, ignoring a misspelled header would load NULLs.

That sample's table had a primary key, and "none was misread" depended on it. A second sample, for a table
without a key or a NOT NULL column, had 68 variants, of which two loaded wrong rows silently:

| Variant | Stored | Options | Chosen |
|---|---|---|---|
| A last row `Total,,1258.99,...` | A row that doubles each sum | Match the word: Total is a brand. Match the sum: so do the ids 1, 2, 3. | Refuse a row that has both, unless `--load-totals`. A total without a known word still loads. |
| Separator rows `,,,,` | Rows of NULLs | Always skip: loses such rows of a real export. | Refuse, unless `--empty-rows` says which they are. |

## Resuming

| Identity of a directory | Assessment |
|---|---|
| A state file on the client | Can disagree with the cluster after a commit of unknown outcome. |
| Its name | Skipping by name ignores a corrected file, and everything after `DROP TABLE` and `CREATE TABLE`. Not skipping means sending 60 TB again for the server to compare. |
| Name, size and modification time | Copying the files changes the id, and a table without a primary key then loads twice. |
| Name, and a hash of the bytes and the tables' OIDs | Chosen. Resuming reads the files but sends nothing: 1.1 s for 10 directories that took 21 s to load. |

## Parallel batches

Directories of history depend on each other: February's orders reference January's customers. The first
parallel run showed it at once, as a foreign key violation in batch 2. The scheduler treats that violation
as "too early" if an earlier batch is unfinished, and from then on commits in order, so it wastes one
round of uploads at most. `--first` instead loads the referenced tables of all directories first.

12 directories, 4.0 million rows, 3 coordinators, 4 nodes, 400 partitions, in alternating runs:

| Options | Seconds |
|---|---|
| `--jobs 1` | 32.6, 19.1, 18.8 |
| `--jobs 3` | 17.1, 11.0, 10.3 |
| `--jobs 3 --first ...` | 15.8, 10.8, 11.5 |
| `--jobs 12` | 12.2, 10.9, 8.0 |
| `--jobs 12 --first ...` | 12.5, 11.4, 8.7 |

The expected gain of `--first` did not appear: this machine had no idle cores for overlapping commits.
It is kept because ordered commits are a ceiling that no added coordinator raises (a commit of about 330,000
rows took 0.6 s on average), but **its gain on separate machines has not been measured**. It is not the
default, because it splits each directory into two transactions.

## Heap

CSV files of 73 MB and 747 MB both load in 48 MiB. Parquet was assumed to stream likewise, and did not:

- In 48 MiB the reader never finished and never failed. After eight minutes it had used eleven minutes of
  CPU, and no longer responded to SIGTERM. `bin/cohash load` now exits on the first `OutOfMemoryError`.
- A million strings of 256 bytes did not fit in 128 MiB, even in row groups of 4,096. Hardwood's row
  reader sizes its batches by column type, up to 524,288 rows, and queues several. Opening a reader per
  row group bounds that by the writer's group size; the same file now loads in 128 MiB, as a test.
