# A regular expression of 35 characters ended the coordinator

Found by a model, testing independently.

## How it showed

`SELECT 'abc' ~ '(((a{1,255}){1,255}){1,255}){1,255}'` exhausted the coordinator's heap. With a column as the operand, the nodes compiled it.

## Cause

RE2/J expands each bound when it compiles, with no limit. The code assumed that RE2 is linear, which holds only for matching, and only
in the text: a match also takes time in proportion to the pattern.

## Fix

Cohash's own parser now runs before RE2/J, computes the expanded size, and refuses more than 100,000 elements with `54000`
(`RegexLimits`). The cache of patterns is bounded by their sizes. A long match reads its text through a wrapper that passes
[checkpoints](constant-folding-hangs.md).

Timing RE2/J 1.8 on other patterns showed three more ways to stall it:

- A run of literal characters compiles in quadratic time, over 4 s for 100,000. An alternative has at most 4,000 elements.
- Ignoring the case of a range visits each code point. That counts toward the size.
- Ignoring the case of U+1C80 to U+1C88 never ends, so `~* '[\x{100}-\x{ffff}]'` kept a core for good. It fails with `0A000`.

A stack overflow in the library is `54000` too.

## Test

The regression script `regex_kills_coordinator.py`, and `SlowStatementTest`.

## Cost

Patterns past the limits are refused, although some of them used to compile in seconds.
