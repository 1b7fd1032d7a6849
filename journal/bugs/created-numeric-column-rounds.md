# A `numeric` column of CREATE TABLE AS rounded later rows

- **Found by** a model, testing independently.
- **Symptom.** After `CREATE TABLE m AS SELECT sum(quantity) AS value ...`, inserting 2.5 stored 3, although the catalog said `numeric`.
  Temporary tables did the same.
- **Cause.** A computed numeric has an internal fixed scale and no precision. The column kept that type, whose name shows no scale.
- **Fix.** Such a column is an unconstrained `numeric`. One that formats 1 and 2 stored holds scaled integers, so it cannot become
  one; `Table` reads it as `numeric(1000,s)`, which declares the rounding. No other type has a hidden modifier: string lengths are
  declared, and timestamp precisions are refused.
- **Tests.** `ModificationBindingTest`, `TableTest`, and the script `created_numeric_column_rounds.py`.
- **Cost.** The values are stored as decimal digits and computed as `BigDecimal`, like those of `avg`. A cast to `numeric(p,s)` in the
  query gives the 64-bit encoding, and is needed for a computed numeric parent key.
