# A replaced view keeps its automatic grant

- **Found by** a model, testing [the first fix](copy-through-temporary-table-is-public.md).
- **Symptom.** A replacement published private rows if the view's earlier table had been revoked since, if the view had moved to another schema, or if a concurrent transaction created the view or one over it.
- **Cause.** My first fix inferred the origin of the grant from the present privileges, when the statement was bound.
- **Fix.** A view's access control list records whether the grant is automatic, and the state machine revokes such grants when it applies the replacement. The binder infers only for views of earlier formats,
  and there also revokes if the replacement adds a restricted relation.
- **What remains.** An earlier format's view that has moved out of `public` keeps its grant.
- **Tests.** `replaced_view_keeps_grant_after_revoke.py`, `concurrent_view_publishes_replacement.py`, `automatic_grant_is_recorded.test`.
- **Cost.** A field in format 5. An earlier format's view may lose an explicit grant once, with a notice.
