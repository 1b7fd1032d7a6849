# Partition directories lost or repeated rows

- **Found by** a model that tested the loader independently, on real processes.
- **Symptoms.** An Iceberg table, or one partition of a Delta Lake table, loaded files that its log may have removed. A partition `_source=a` was skipped without a message.
  A symbolic link to a partition loaded its column as NULL. After a writer appended a file to a partition, repeating the command loaded the older files again.
- **Fix.** The loader looks for a log above a partition too, and reads values from both the given and the real path. It recognizes a directory that has gained files by hashing subsets of its files against the committed ids.
- **Options for appended files.** Skipping the loaded ones by default would lose rows for a job that truncates the table first, so the loader stops and asks. A batch per file would give up a directory's atomicity and the existing ids.
- **A failed first fix** tried only the prefixes in order of modification time, so a file from `cp -p` reloaded the directory. `SubsetSearch` now uses times only to order its candidates, and tries every subset of up to 16 files. If it is incomplete, the loader stops.
  A hash of each file does not fit the 256 characters of an id. Stopping at every change would break each job that overwrites a small directory.
- **Identical files under different partition values** counted as duplicates. The id's name now starts with a hash of the values that the path supplies. The fingerprints are unchanged, so earlier ids still match.
  Values that the file has itself, or that name no column, are left out: they do not change the rows, and the cluster recognizes an old batch only by an identical id.
- **A directory that was both moved and extended** was loaded whole, because only loads from its own path were searched. Searching every load of the same name would stop at each `2024/02/data` of over 16 files.
  The id now has a hash of the largest file. A directory that lacks that file cannot contain the load, so only the others are searched, and an incomplete search stops. The smallest hash would often be that of an empty part file.
  Storing a hash of each file in the Raft state would remove the search, but costs about 40 bytes a file on every coordinator; it was not built.
- **A moved directory whose table gained a partition column** had another hash of values. The id now also has their number, and hashes of different numbers prove no difference.
- **An extended directory that moved within one command's root**, as from `current/day` to `archive/day`, was loaded whole if new files took its old path. Loads from the command's own paths were never searched. They now are, unless that path still has the largest file.
- **A directory that retained its largest file but had another edited or removed** was loaded whole, although the id proves that this file is loaded. Without `--upsert` that can only repeat its rows, so the loader now stops.
- **A renamed directory, or one whose largest file changed,** is [a later fix](renamed-or-edited-directory-loads-twice.md).
- **Tests.** `FileLoaderTest`, `ResumePlannerTest`.
