# A cascading DELETE exceeds the message limit

- **Found by** a model, testing independently.
- **Symptom.** Deleting 10,000 customers with 2 million orders got `54000`, "FindKeys of 88000069 bytes", when another table referenced any order.
- **Cause.** `ReferenceCheck` collected the keys of all cascaded rows in the heap, and searched for their references in one request. `ReadVersionCheck` did the same.
- **Fix.** Both check pages of 8 MiB as the keys arrive (`ReferenceSearch.findPages`). The time of a nested search does not count as a lack of progress in the outer one.
- **Test.** The script.
