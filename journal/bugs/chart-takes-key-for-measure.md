# A chart showed its grouping key as the value

- **Found by** a model, using the console in a browser.
- **Symptom.** A histogram of orders per customer had rising bars while its counts fell. Counts by the month of the first order had bars without labels.
- **Cause.** A column that depends on an aggregate has bounds, and the chart took every such column for a value. A key that comes from an inner aggregate is both.
- **Fix.** The bound plan says which of those columns are keys of the outermost aggregation (`GroupKeys`). They keep their bounds, and label the chart.
- **Tests.** `ConsoleDisplayTest`.
- **Cost.** One walk of the plan per query, and the field `group_key` in the API.
