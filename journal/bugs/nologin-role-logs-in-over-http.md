# A role without LOGIN or CONNECT is served over HTTP

- **Found by** a model, testing independently.
- **Symptom.** After `ALTER ROLE ... NOLOGIN`, `/api/v1/login`, `/api/v1/user` and `/metrics` still returned 200.
- **Cause.** Sessions and saved queries each had their own check, and the other paths only verified the password.
- **Fix.** One function, `RoleLookup.authorizeLogin`, serves both, and the authenticator calls it for every password and token.
- **Test.** `nologin_role_logs_in_over_http.py`.
- **Cost.** One more lookup in the local catalog for each request.
