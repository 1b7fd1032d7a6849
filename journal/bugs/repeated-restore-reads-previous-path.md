# A repeated restore keeps reading the first index file

- **Found by** a model, testing independently.
- **Symptom.** After a damaged file was reported, a restore from an intact copy reported the same damage. If the first path was gone, it never returned.
- **Cause.** Only the first restore's log entry set the nodes' source. A repetition only waited.
- **Fix.** It checks the named files, and commits `RedirectRestore`. A node reports only failures of the index file that the statement names, since it may still be finishing an attempt on the other.
- **Test.** `repeated_restore_reads_previous_path.py`.
- **Cost.** A new command in format 5.
