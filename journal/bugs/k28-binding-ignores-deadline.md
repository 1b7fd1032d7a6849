# Parsing and binding ignored the deadline

Known before, and reproduced by a model, testing independently: an `IN` list of 240,000 dates took 0.94 s under a deadline of 100 ms.

The lexer, the parser and the binder now pass [checkpoints](constant-folding-hangs.md). While a text is parsed, its first token decides
whether `cohash.deadline` applies; a write is limited only by `cohash.max_deadline`. The test is the regression script
`binding_ignores_deadline.py`.
