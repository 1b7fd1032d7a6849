# The Raft log and power losses

## A torn last entry

A reviewer appended the first page of an entry to each coordinator's log, as a power loss can, and none started. Ratis 3.3.0 forgives a partial entry only if it runs into the end of the file
(`SegmentedRaftLogReader.readEntry`), but it preallocates with zeros, so the entry fails its checksum instead.

| Option | Assessment |
|---|---|
| Ratis's `WARN_AND_RETURN` policy | Also cuts the log at damage in the middle, dropping acknowledged entries. |
| No preallocation | Ratis still extends the file with zeros before each write, and pages reach the disk in any order. |
| **Repair the open segment before Ratis reads it** | Chosen. |

An invalid entry is torn if part of it is unwritten (a zero checksum, or a sector of zeros) *and* no later intact entry records a commit index at or past it. The simpler rule, "nothing intact follows",
would refuse a write of several entries whose pages were reordered. Anything else stops the coordinator. That includes a case which Ratis accepted: a damaged length in the middle that points
past the end of the file looked like a partial last entry, and the rest of the log was dropped with a warning.

## Snapshots and directories

From Ratis's source: a follower writes a received snapshot without a sync, renames the old directory away and the new one in, deletes the old snapshots, and deletes the log. A crash between the renames leaves no snapshot at all.
The only call into the state machine on that path is `pause`, before the renames, so a sync there does not cover them. `pause` therefore syncs the file and links it into a directory that Ratis does not touch,
from which a restart finishes the installation. Ratis also syncs no directory for a new segment; the state machine's `flush` hook does that when the names have changed.

`strace` of a wiped coordinator that received a snapshot shows the order: `fsync` of the file, the link, `fsync` of both directories, the two renames, `fsync` of the new directory, and the removal of the link.

## Ratis 3.3.1

The package mirror had `ratis-server` 3.3.1, but not `ratis-proto`, `ratis-client` or `ratis-metrics-api` of that version, so the dependency stays at 3.3.0.
