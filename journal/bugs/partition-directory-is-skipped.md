# A partition directory whose value ends in `.md` was omitted

- **Found by** a model, testing independently.
- **Symptom.** `site=shop.md` was not loaded, and the exit code was 0.
- **Cause.** `BatchFiles` applied the rule for auxiliary files to directories. Its exemption for `_COLUMN=VALUE` also missed names with a hyphen, an escape or an accent.
- **Fix.** A directory is skipped only if its name starts with a dot, or starts with an underscore and has no `=`. It costs nothing.
- **Tests.** The script `partition_directory_is_skipped.py`, and `ResumePlannerTest`.
