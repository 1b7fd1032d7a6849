# Smaller false statements of the console

Found by a model, testing independently in Chromium. The tests are in `ConsoleDisplayTest`, unless another is named.

| How it showed | Cause | Fix |
|---|---|---|
| Without a quorum, the cluster page said that the coordinator did not respond | Six statements each waited for a quorum, in one request of 9 s | Concurrent requests with their own deadline (`ConsoleFaultTest`) |
| A green "Unreachable nodes: 0" for node 0 | The id read as a count | "Unreachable: node 0", in the warning color (`WebConsoleTest`) |
| A syntax error named line 2 for line 6 | The text was trimmed, or cut to the selection | White space keeps the position |
| "The first 0 of 7 rows" after a large result | One budget for all statements | A share is kept for each later one (`HttpOutcomeTest`) |
| Choosing a history entry lost a long draft, or one with "password" | The history was only in the session storage | It is in memory, and only the storable entries are stored |
| The text `007` was exported unquoted | The value was tested, not the type | Text is quoted. A spreadsheet may still convert quoted digits. |
| Series changed color on "Run again exactly" | Colors followed the sort order | The exact result inherits them |
| The schema browser missed CREATE TABLE AS | Its tag is SELECT | It refreshes after any commit |
| An expired login hid that the statement did not run | The page reloaded | The login form says so, and the editor keeps its text (`ConsoleFaultTest`) |
| "380 sampled" for partitions that were not | The reason's name was shown raw | "380 not sampled", as in the banner |
