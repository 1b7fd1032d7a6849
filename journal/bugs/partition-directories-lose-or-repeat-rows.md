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
- **Limit.** A directory of up to 16 files in which a loaded file was edited or removed, and one that was both moved and extended, is loaded whole as a new batch.
- **Tests.** `FileLoaderTest`, `ResumePlannerTest`.
