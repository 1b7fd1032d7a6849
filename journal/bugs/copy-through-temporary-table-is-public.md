# A copy of private rows in public is granted to every role

- **Found by** a model, testing independently.
- **Symptom.** A table that was copied through a temporary table, through a view that filters by `current_user`, or from `cohash.queries` got the automatic grant.
  A replaced view kept it, whatever it now read. A role's revocation of that default succeeded and had no effect.
- **Cause.** The binder asked only whether `PUBLIC` could select each relation that the statement names, and every relation without an access control list passed.
- **Fix.** A temporary table records whether any of its rows are confidential. A copy is also confidential if a view in it reads what `PUBLIC` cannot, or if it reads a server's view,
  a function of a private schema, or a pinned version from before the grant. A replacement revokes the grant from the view and from those over it, if their earlier definitions qualified for it;
  otherwise it was explicit, and stays. The revocation of the default fails with `42501` for other roles than admins.
- **A rejected idea** was to distrust only views that depend on the role. A view that filters by `now()` would have been published for good.
- **What remains.** Grants that the bug has already made cannot be told from explicit ones. [A later fix](replaced-view-keeps-grant-after-revoke.md) records the origin of a view's grant.
- **Tests.** `copy_through_temporary_table_is_public.py`, `automatic_grant_needs_public_inputs.test`, `earlier_version_stays_restricted.test`.
- **Cost.** A copy of a public view over private tables now needs a `GRANT`.
