# Files that moved into subdirectories loaded twice

- **Found by** a model, testing an earlier fix.
- **Symptom.** The 30 files of a loaded directory moved into one subdirectory each. The repeated command committed 17 of them again, and then stopped.
- **Cause.** A directory without files is no batch, so it did not count as changed. The command stopped only at a file that the id records.
- **Fix.** If a command lacks the path of some load, it first plans each directory that has a recorded file of such a load. If one would stop, no new file loads into its tables.
- **Rejected.** Counting an emptied directory as changed would stop every job that deletes its loaded files, and would miss a deleted directory.
- **Cost.** Such a command hashes all its files before its first new batch. The recorded file must be in the command.
- **Tests.** `ResumePlannerTest`, and `subdivided_directory_loads_twice.py`.
