# A restore deletes the functions and privileges of the new cluster

- **Found by** a model, testing independently.
- **Symptom.** A function and a grant that preceded `RESTORE` were gone after it, without a notice.
- **Cause.** `checkRestorable` listed the kinds of objects by hand, and the list lacked most of what 0.4.0 added.
- **Fix.** The restore fails with `55000` unless merging an empty backup would leave the whole catalog as it is (`CatalogRestores`). That covers any component that is added later.
- **Tests.** `restore_drops_functions_of_new_cluster.py`, `RestoredCatalogTest`, and `CatalogRestoresTest`, which changes each component of `Catalog` by reflection.
- **Cost.** A script that grants privileges before a restore must now grant them after it.
