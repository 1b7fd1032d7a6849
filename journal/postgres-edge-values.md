# Agreeing with PostgreSQL at the edges

## The problem

A review found 24 small statements whose answers differed from PostgreSQL 15, although 100,936 generated queries
had not ([differential-testing.md](differential-testing.md)). That generator is limited to what DuckDB and
PostgreSQL agree on, and its comparison treats 1.0 and 1.00, or 0 and -0, as equal. It could not have found any of them.

`EdgeValueQueryTest` starts a PostgreSQL server, expands the rules of `edge-values.grammar`, and compares text. A rule
is a line of a file, not Java, so a new suspicion costs one line. With 150 queries a rule, the release `bd0cb08` fails
every rule:

| Rule | Failures on `bd0cb08` | Rule | Failures |
|---|--:|---|--:|
| Equal values | 109 | Type resolution, grouping sets | 35 |
| Spreads | 84 | Templates | 31 |
| Sorted subqueries | 50 | Regular expressions | 25 |
| Frames and ordered sums | 44 | Percentiles; text; numbers; times | 4; 4; 1; 1 |

After the listed statements were fixed, 14,300 generated queries found six more differences: a `char`
separator was padded in `concat_ws` and `array_to_string`; `format('%I', NULL)` succeeded; `MSK` in `date_trunc`;
number templates without a digit before the point; `to_char` of NaN; and Java's shortest text of a large float, which
may lie exactly between two floats (`2.799999999999999e+16`), where PostgreSQL writes one more digit.

Two differences were PostgreSQL's. It sorts `SELECT g AS p, g AS q ... GROUP BY p, ROLLUP (q) ORDER BY 1, 2` by `p`
alone, and it truncates a template after the overflow marks of a float. The grammar avoids both.

## Decisions

### Equal values that differ
Three places assumed that equal values are identical. `DataType.hasIdenticalEquals` now says for which types that holds.

| Place | Fix | Rejected |
|---|---|---|
| A group table decoded each key column from its own dictionary, so a group got an equal value of another group | `FirstKeys` keeps each group's first value, only for those types | A code per representation: 1 month and 30 days must still be one group |
| `x` was taken to determine `x::text` | The dependency is recorded only if the expression maps equal values to equal values | |
| Decorrelation replaced an outer value by an equal inner one, or by an equal one of the domain | Where the representation is read, the subquery correlates on a copy and on its text | Correlating on the text alone parses it again for every pair of rows. Treating every use so would lose the join on `inner = outer` |

### Row order
The engine keeps order only through filters, projections and limits. `OrderInheritance` already made the order explicit
for arrays and windows; it now also sorts again below a `LIMIT` and at the root, if a window, join, subquery or
`UNION ALL` lies above the sort. Sorting again in every case would be simpler, but it moves `1 / x` below the limit, where
it fails for rows that PostgreSQL never evaluates.

### Spreads of floats
They were computed from numerics of 15 digits, one `BigDecimal` per value and product. Options:

| Option | Why not |
|---|---|
| Welford or Youngs-Cramer states, as PostgreSQL has | They are not totals, so the estimator could not give them intervals |
| Sums shifted by each group's first value | The three sums of a variance are separate calls, and are consistent only if all take the same path |
| Double-double sums | A constant column gets a variance of about 1e-32 of its square, so a slope that should be NULL becomes noise |
| **Exact sums in four doubles** (`ExactFloatSums`), with the product's error from FMA | Chosen: no rounding until the last division, and the formulas and their intervals stay as they were |

A numeric has no NaN, so `max(x * 0)` finds the groups with a value that is not finite. A count of such rows would
be an estimate and open every interval; this maximum has the range [0, 0].

### Regular expressions
RE2 follows Perl's or POSIX's rule for the whole match, and Perl's for groups. PostgreSQL lets the first quantifier
decide the whole match, and then divides it from left to right. Refusing patterns that mix greedy and lazy quantifiers
would have left the groups of overlapping alternatives wrong. `RegexMatcher` lets RE2 find the start, and divides the
match by sets of positions, which is polynomial and has a step limit. Tests with `~` still use RE2 alone. It agreed
with PostgreSQL on the first 1,300 generated patterns, where RE2 had failed one in six.

### Others
- A descending percentile negated its input, which moved NaN and overflowed. The direction is now the sign of the
  fraction, so it passes through every decomposition unchanged, and works for all types.
- `sum(float ORDER BY ...)` adds the elements of an ordered array. An exactly rounded sum gives PostgreSQL's answer for
  the reported case, but not in general.

## Left as documented
`CASE` and `UNION` still give numerics one scale (`0.00` for `0`): the numbers are equal, and a scale per row would take
every `sum(CASE ...)` off the 64-bit path. Floating-point underflow gives 0 where PostgreSQL raises an error.
So `'$' || coalesce(amount, 0)` is `$0.00`, not `$0`. Pushing the cast to text into the branches would fix that form, but
the text would then disagree with the value as it is displayed, and depend on which projections the planner merges.

A sum of only -0 is 0, where PostgreSQL's is -0. Starting the sums at -0 would move the difference to `avg`, which is 0 in PostgreSQL
and here divides the same sum. The two values are equal, so both stay.

A `char` value is stored without padding, which its type's length restores. A combination of two lengths has no length, and that was more than
a matter of display: `coalesce(a, b) LIKE 'a'` was true where PostgreSQL's is false. The few operations that read the padding are now
applied to each branch of a `CASE` or `coalesce`, and refused where the branches are out of reach, as behind a `UNION`.

A further 115 statements written by hand found two more results that differed: `\s` lacked the vertical tab, and
`[[.a.]]` was read as a plain class. They also showed 14 valid forms reported as syntax errors, which now get 0A000.
