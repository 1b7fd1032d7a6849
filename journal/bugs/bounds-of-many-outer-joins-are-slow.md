# The bounds of one generated query with many outer joins take very long (open)

- **Found by** `CertainClaimTest`, on a data set that CI does not use.
- **Symptom.** A sum over a union of two grouped queries, each with a rank filter and four outer joins, had not finished its six approximate answers after 45 s in process, without a deadline.
  It is as slow with `Reduction`, `FunctionBounder`, `ExpressionBounder` and `AggregateBounder` from before [bounds were rounded outward](large-extreme-becomes-point.md). It was not tried on a cluster.
- **Cause, inferred.** The time goes into preparing deeply nested expressions of the final plan. `Reduction.boundSum` nests one addition for each kind of unseen rows, and later steps repeat the result without binding it to a variable.
- **Why it is open.** Not attempted.
- **Test.** No script. `CertainClaimTest` with `-Dclaims.firstSeed=12 -Dclaims.dataSetCount=1` reaches it, at seed 12583132.
