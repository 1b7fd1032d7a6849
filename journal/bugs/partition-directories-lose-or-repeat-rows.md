# Partition directories lost or repeated rows

- **Found by** a model that tested the loader independently, on real processes.
- **Symptoms.** An Iceberg table, or one partition of a Delta Lake table, loaded files that its log may have removed. A partition `_source=a` was skipped without a message.
  A symbolic link to a partition loaded its column as NULL. After a writer appended a file to a partition, repeating the command loaded the older files again.
- **Fix.** The loader looks for a log above a partition too, and reads values from both the given and the real path. It recognizes a directory that has gained files by hashing each prefix of its files, oldest first, against the committed ids.
- **Options for appended files.** Skipping the loaded ones by default would lose rows for a job that truncates the table first, so the loader stops and asks. A batch per file would give up a directory's atomicity and the existing ids.
- **Limit.** A file that arrives with an older modification time than a loaded one counts as another change, and the whole directory is loaded again, as documented.
- **Tests.** `FileLoaderTest`.
