# A default that an earlier release stored fails a role's statements

- **Found by** a model, testing independently.
- **Symptom.** After an upgrade, a role with the default `search_path` `'public,'` got `XX000` for each unqualified name, and could not reset it.
- **Cause.** Releases up to 0.3.0 stored any text, and a login did not validate stored defaults.
- **Fix.** A login ignores a default that this release would refuse to set, as it ignores a `role` that can no longer be assumed.
- **Test.** `upgraded_search_path_fails_role.py`.
- **Cost.** Such a role silently has the server's default until the value is corrected.
