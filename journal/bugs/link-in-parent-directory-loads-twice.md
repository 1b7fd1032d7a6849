# A symbolic link to a file of a subdirectory doubled its rows

- **Found by** a model that tested the operator's tools.
- **Symptom.** With `history/events.latest.csv` linked to `day-1/events.csv`, the table had each row twice, with exit code 0.
- **Cause.** The loader compared a link's target only with the files of the link's own directory.
- **Fix.** It also compares it with the files of the directories below. A directory that has only such links is no batch.
- **Left open,** until [the load history](../load-history.md#the-three-open-scripts). A link to a sibling or a parent directory still loaded, since it may supply other partition values or repeat an upsert. No fix was tried for one that does neither, and `link_to_sibling_directory_loads_twice.py` was expected to fail.
- **Cost.** A directory that was loaded with such a link and other files now counts as changed. Its rows are already doubled.
  The linked rows commit with their own directory, so an earlier batch that references them needs `--first`.
- **Tests.** `link_in_parent_directory_loads_twice.py`, and `ResumePlannerTest.omitsASymbolicLinkToASubdirectoryButNotToASibling`.
