# Pairs of a split key's rows were scaled once without a primary key

- **Found by** a model, testing independently.
- **Symptom.** A self-join of events on their session was 0.57 times the truth with 40% of the data.
- **Cause.** A row without a primary key whose parent is split or NULL is placed by all its values, but its family's hash was that of the parent.
- **Fix.** Its family's hash is that of all its values.
- **Tests.** `keyless_rows_of_split_key_scaled_once`, and a case in `SampleKeyTest`.
- **Cost.** A `best_effort` query reads all columns of such a table if it broadcasts it, or joins it to an incomplete broadcast.
