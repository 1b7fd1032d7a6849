# The limit on referencing rows quoted a hidden key

- **Found by** a model, trying to break [an earlier fix](cascaded-delete-quotes-hidden-key.md).
- **Symptom.** A role deleted a customer. The deletion cascaded to an account that 70,000 payments referenced, and the `54000` quoted the account's number, which the role could not read.
- **Cause.** `ReferenceSearch` formatted the key. The earlier fix had changed only the `23503`.
- **Fix.** The error names the referencing table and no key. The search also serves moves and repairs, and does not know the role.
- **Cost.** A user finds the key with a `GROUP BY` on that table.
- **Test.** `reference_limit_quotes_hidden_key.py` and `moved_parent_quotes_hidden_key.py`.
