# A saved query's link was dropped by an expired login

- **Found by** a model, using the console in a browser.
- **Symptom.** After a restart of the cluster, a link led to the login, and then to the previous draft. A save left "the token is unknown or has expired" above the editor.
- **Cause.** The page removed the id from its address before it requested the query.
- **Fix.** It removes the id once the query has opened, or is known not to exist. A save that meets an expired login says that it did not save.
- **Tests.** `WebConsoleTest`.
- **Cost.** None.
