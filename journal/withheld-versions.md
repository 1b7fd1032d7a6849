# Withholding a version until it is applied

## Problem

After an upsert of 5% of the customers of large partitions, queries waited for seconds or were refused. A version was readable from
the moment its log entry committed, and every query then waited for the nodes to apply it. The upsert is the worst case, because
a replaced row displaces its descendants, but any large batch did the same in proportion. The loader's own wait was sized by the
batch's net row count, which for an upsert is 0, so it also returned before the work was done.

## Options

| Option | Verdict |
|---|---|
| Make the upsert cheap, by replacing rows in place | Does nothing for deletions, large insertions or a slow disk. |
| Let replicas build the next version before the commit | Any batch that commits meanwhile changes the ordinals and voids the work. With a load every 30 s and 10 s of work, a third of the attempts fail, and parallel loads nearly all. Not built. |
| Let each coordinator read an older version while it sees nodes behind | Two coordinators disagree, so a client could read version 8 and then 7. |
| Record in the log which version is visible | Chosen. |

The promise is that a query includes every *acknowledged* batch, so a committed batch may stay hidden until its loader is told.
The commit entry says whether it is withheld. The loader polls the nodes, appends `PublishVersion`, and only then acknowledges.
Key checks and conflict detection use the latest version as before.

- A batch that commits behind a withheld one is withheld too, and so is the answer to a resent batch id.
- The leader runs the same procedure, so a crashed loader delays nothing.
- The wait goes on only for a partition with a responsive replica that can serve the visible version and none that has the new one.
  A paused pair therefore costs one poll of 2 s. The first design derived a timeout from the batch's size, which would have made
  each load at full depth wait a minute whenever any pair was down.
- A coordinator that lacks the visible manifest, after installing a snapshot, publishes the latest version before it reads it.
- At first a small batch on small partitions was not withheld, to save the extra log entry. [Slow disks](bugs/slow-replicas-refuse-new-version.md) showed that no size is safe, so every batch is.

## Result

Two nodes, two partitions of 50 million lines and 1.56 million customers each, a shared machine at a load average of 20 to 40. A
join over one month was sent every 250 ms, from the start of each statement until 6 s after its end. The two builds differed only in
the threshold, and ran alternately, twice each, on freshly started processes. The times include starting psql.

| Statement | Not withheld: slowest query; answers not exact | Withheld | `COMMIT` returned after: not withheld; withheld |
|---|---|---|---|
| Update 5% of the customers | 2.8 s; 3 of 46, and 7 of 47 | 0.2 and 0.5 s; 0 of 105 | 5.5 and 5.8 s; 7.3 and 7.0 s |
| Update one customer | 0.3 and 0.4 s; none | 0.14 s; none | 0.5 and 0.8 s; 0.8 s |
| Delete a month, 2.6 million lines | 1.0 and 0.9 s; none | 0.14 s; none | 2.5 s; 2.8 and 2.5 s |

The upsert still rewrites the descendants. That now costs the loader time and the nodes one core for each partition, and no query waits.
