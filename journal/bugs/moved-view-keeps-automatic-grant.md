# A view that 0.4.0 had moved out of public kept its automatic grant

- **Found by** a model, testing the fix of the [automatic grant](replaced-view-keeps-grant-after-revoke.md).
- **Symptom.** After the upgrade, the view's replacement read a private table, and every role could still select it.
- **Cause.** Format 4 does not record the origin of a grant. The inference took any grant outside `public` for explicit.
- **Fix.** In any schema, such a grant counts as automatic if the earlier definition read only public data.
- **Test.** `moved_view_keeps_automatic_grant.py`.
- **Cost.** An explicit grant of 0.4.0 on such a view is revoked too, once and with a notice.
