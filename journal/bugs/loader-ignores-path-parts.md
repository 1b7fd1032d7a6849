# Commands ignored a part of a path

- **Found by** models that reviewed the defaults.
- **Symptoms.** `region=north` was dropped without a message if the table had no such column. `cohash backup --to s3://bucket/x` wrote the local directory `s3:`, and succeeded.
- **Causes.** The first was documented, although the same column inside a file is an error. The second is how Java reads any text as a relative path.
- **Fix.** Such a directory is an error unless `--ignore-column` names it, and a directory whose value differs from the file's own column gives a warning.
  Every path option of every command refuses a URL, `HOST:/PATH` and an unexpanded `~` (`LocalPaths`).
- **Cost.** A directory such as `env=prod` above the data needs `--ignore-column env`.
- **Tests.** `partition_column_is_dropped.py`, `backup_url_becomes_local_path.py`, `FileLoaderTest` and `LocalPathsTest`.
