# A dbt snapshot shifted the time of a deletion by the role's time zone

- **Found by** a model, testing independently.
- **Symptom.** Under `Asia/Tokyo`, `dbt_valid_to` was 9 hours early.
- **Cause.** The adapter's time was a `timestamp` in UTC, which a `timestamptz` column reads in the session's zone.
- **Fix.** The time is `now()` if `dbt_valid_to` is a `timestamptz`. Setting the session to UTC was rejected, since it would change the days that a role's models compute.
- **Stored data.** Earlier deletion times stay shifted, because the table does not record the zone of each run.
- **Tests.** The scripts `dbt_snapshot_shifts_deletion_time.py` and `dbt_changes_columns_atomically.py`, which has `new_record`.
