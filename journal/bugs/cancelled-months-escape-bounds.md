# A clamped interval lost its cancelled months

- **Found by** a model, reading the code, and then reproduced.
- **Symptom.** A timestamp plus `least(greatest(max(span), a), b)` missed in 12 of 30 samples, if the missing `span` was `1 month -29 days`.
- **Cause.** Such a value is ordered as one day, but moves a date by up to two. Its bounds were open, but `least` and `greatest` closed them again, since only the estimate was checked for months.
- **Fix.** An operand of type interval with an open bound may have months, so the result stays open. Plain `max`, `sum`, joins and filters of such values already covered.
- **Test.** `BoundEdgeCaseTest`.
- **Cost.** `least` and `greatest` no longer narrow an open interval value, also if it cannot have months.
