# A nested COALESCE took exponential time to compile

- **Found by** `CertainClaimTest`, on a data set that CI does not use (`-Dclaims.firstSeed=12 -Dclaims.dataSetCount=1`, seed 12583132).
- **Symptom.** A sum over a union of two grouped queries, each with a rank filter and four outer joins, had no approximate answer after 35 s in process, without a deadline.
- **Cause.** `CallRewriter` turned `COALESCE(x, y)` into a `CASE` that has `x` twice, so each level of nesting doubled every later traversal.
  The bounds of that sum nest one `COALESCE` for each of its 24 kinds of unseen rows. A query's own nested `COALESCE` grew in the same way.
- **Wrong guess.** That later steps repeated the bounds without binding them to a variable. Removing the inner `COALESCE` from `Reduction.boundSum` cured this query only, and was not kept.
- **Fix.** A `COALESCE` over a conditional is expanded when its node is created, where both uses of an argument are one node. The six answers take 0.8 to 1.8 s each.
- **Test.** `ExpressionCompilerTest.compilesNestedCoalesceWithoutExponentialGrowth`.
