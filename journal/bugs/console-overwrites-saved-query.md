# The console replaced a saved query without asking

- **Found by** a model, using the console in a browser.
- **Symptom.** A query was opened while another was being saved. The next save offered the other's name, and replaced its text. A save from a second tab also replaced the first tab's version.
- **Cause.** A finished save made its name the editor's, whatever the editor had by then. And a save under that name was unconditional.
- **Fix.** A save names the text that it expects to replace, and the log entry compares it. If it differs, the console asks. A finished save takes the name only if the editor's text has not been replaced since.
  A save that ends with `08007` or without a response is shown as unknown, and the list is read again.
- **Tests.** `WebConsoleTest`.
- **Cost.** `SaveQuery` has the optional field `expectedSql`, which can double the entry's size. An entry or a request without it replaces any text, as before.
