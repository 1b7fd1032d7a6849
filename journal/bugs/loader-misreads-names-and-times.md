# The loader misread directory numbers, table names and some values

- **Found by** a model that read the loader, and one that tried odd values in a column of each type.
- **Symptoms.** `batch-2` was upserted before `batch-01`. `sales.orders=FILE` loaded `public.sales_orders`. A `time` column read `45000` as 04:50:00, a `date` column dropped `24:00`,
  and a `varchar(n)` column dropped trailing spaces. Each exited with 0.
- **Causes.** The order counted leading zeros as digits. The search for a similar table ignored the dot. The values passed the parser of `COPY`, and no stricter check.
- **Fix.** Directories sort by the value of their numbers. Files keep their order, because batch ids depend on it. The other cases are errors.
- **Tests.** `ResumePlannerTest` and `ValueReaderTest`.
