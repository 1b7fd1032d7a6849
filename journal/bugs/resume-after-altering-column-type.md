# A resumed load stored its directories twice after ALTER COLUMN TYPE

- **Found by** a model, testing independently.
- **Symptom.** A directory overflowed an `integer`. After the column was widened, the repeated command loaded the committed directories again, and exited with 0.
- **Cause.** A table's id named both its stored rows and the table that clients see. The copy has a new id, and so had a new OID, which the loader takes
  for a table that was created again. The row digest of a resend used the id too.
- **Fix.** The copy carries a `TableLineage` with the original's id, from which the OID and the digests' key derive. The binder sets it, so no rule of the log changed.
  It also has the last three lists of column types, since `10` hashes differently as an `integer` and as a `numeric(10, 2)`. A resend converts its rows back where that is exact.
- **Tests.** The script `resume_after_altering_column_type.py`, and `ResendTest`.
- **Cost.** A new field of a table in the log and in snapshots. A resend into a copied table hashes its rows up to four times.
  A table that 0.4.0 copied keeps the OID that it has, because nothing recorded its original, and later loads have stored the new one.
