# A sum of many steps or squares covered 26% to 63%

- **Found by** a model, as a tester.
- **Symptom.** With 24 pivoted totals and 30% of the partitions, a chi-square covered in 26 of 100 draws, a sum of integer quotients or signs in about 52, and a sum of thresholds on scalar subqueries in 63.
- **Cause.** One missed interval decides such a term, and the other terms do not compensate. The terms share the error rate only if they are counted, and the count knew `abs`, `least`, `greatest` and inequalities, over one Aggregate. An unpivot was recognized only as a single `CASE`.
- **Fix.** `EstimateSteps` counts roundings, signs, equalities, powers and squares too, over all Aggregates of the query. The branches of an unpivot add up over any call, and include factors that are known values.
- **Test.** `NonlinearFormulaTest.coversTheTruth`, `intervals/summed_steps_and_squares_undercover`.
- **Cost.** A value with k such terms reads intervals at the error rate 5%/k, and so do the other columns of its Aggregate: 14% wider for two terms.
