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
- A small batch on small partitions is not withheld, since the extra log entry would cost about as much as the wait that it saves.

## Result

RESULTS
