# A view that dbt created again had other grants, or another meaning

- **Found by** a model that tested the fix of [dbt-view-blocks-schema-change](dbt-view-blocks-schema-change.md), which caused all three.
- **Symptoms.** After a column was widened, a restricted view model was readable by every role. A view model whose hook sets a time zone lost a row. Threads below one view failed with `40001`.
- **Causes.** The adapter only added grants to the automatic ones. It read the text again under the running model's settings. Each transaction replaced the shared view.
- **Fix.** It revokes and grants the difference, with column grants. It fails with a message if `cohash_view_matches_session` is false. Models that replace views take turns.
- **Tests.** `dbt_recreated_view_regains_public_grant`, `dbt_recreated_view_model_changes_time_zone`, `dbt_threads_conflict_on_shared_view`.
- **A retest** by another model found that a grant on a dropped column failed the run (`dbt_column_grant_blocks_column_removal`), which is fixed. Revoking on a model's first run took default privileges from readers (`dbt_grants_revoke_default_privileges`), and was undone.
- **A grant that another role made** with its grant option was lost. The adapter now keeps such a view: it replaces the query by one that reads nothing, and restores it after the change.
  If the view's own columns change, the model fails and names the grantors. Tests: `dbt_recreated_view_loses_delegated_grant`, `dbt_changed_view_loses_delegated_grant`.
  Granting as the owner was rejected, since the grant would then outlast a `REVOKE ... CASCADE` of its grantor. The builder cannot grant in that role's name.
