# A total of two rows without a known label is loaded

Closed as not a bug: such a total is indistinguishable from data.

- **Found by** a model, from a limit that the documentation recorded.
- **Symptom.** The rows `North,100`, `South,200` and `Company,300` load as three rows, so the sum is doubled.
- **Why it stays.** The file with `West,300` as its last row is valid data, and differs only in a word whose meaning the loader cannot know. Refusing every
  small file in which one value is the sum of the others would refuse the rows 1, 2, 3. [total-row-first.md](total-row-first.md) has the cases that are found.
- **Test.** None. A script expected the file to be refused, which no correct loader can do, and was deleted. docs/cli.md states which totals are found.
