# Smaller misstatements of the console

A model found these, using the console in a browser. `ConsoleDisplayTest` has a case for each but the note and the duplicate key, which is in `HttpOutcomeTest`.

| Symptom | Cause and fix |
|---|---|
| An exact NULL had the tooltip "unknown, 95% interval: unbounded to unbounded". | Its bounds are NULL too. An exact answer now has no tooltips. |
| A top 10 said "30 rows". | The banner counted possibly missing rows. It now lists them separately. |
| A row with only bounds got the note that it may not be in the true result. | The note had one of the three meanings of `uncertain`. It now has all. |
| A duplicate key in a script's third `INSERT` was placed at "line 1". | The rows of a statement were numbered like the lines of a `COPY`. Errors now say "row 1". |
| A series keyed by the last day of each month had no line. | Only first days counted as months. |
| 5.6 million Japanese characters could not be exported as .xlsx. | The limit of 16 MiB assumed two bytes a character. It is now 32 MiB, and large bodies share 48 MiB instead of 32. |
