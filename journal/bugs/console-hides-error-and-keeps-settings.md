# The console hid an error below results, and kept a user's settings after a logout

- **Symptom.** `SELECT ...; INSERT ...` with a failing insert showed only the green result. After a logout, the next user inherited the sample percentage and the deadline.
- **Cause.** Cards were in statement order, and a logout cleared only the session storage and what the page derives from it.
- **The same kind.** The card that reports a rollback was last too. The schema filter stayed. From the code: a request that outlived an expired login showed its result to the next user.
- **Fix.** Failures come first and are scrolled into view. A change of user resets every control, aborts the running requests and discards their responses.
- **Tests.** `WebConsoleTest.showsAFailureInTheWindowAfterLongResults` and `resetsTheSettingsAtALogout`. The discarded response has none.
