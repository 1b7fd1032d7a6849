# A lag showed the group before an unseen one

- **Found by** a model, from the journal, and then by the sweep `assumptions`.
- **Symptom.** Among twelve large groups was one with a single row. With 5% of the data, the `lag` of its successor averaged 40,270 for a true 18.7, inside valid bounds.
- **Cause.** If no group was seen in only one unit, the type took all groups for seen.
- **Fix.** Over groups, `lag`, `lead` and the other value functions are shown only where their bounds take the neighbor for certain: if little is missing, or if every possible key was seen.
- **Test.** `biased_values.sql` in the sweep.
- **Cost.** Above 2.5% missing, a `lag` over groups whose keys cannot be listed, such as texts, is NULL. Its bounds already spanned all groups.
