# The variance of a window's means over the rows was 4 times too high

- **Found by** a model, as a tester.
- **Symptom.** `var_pop(mean)` over rows with `avg(amount) OVER (PARTITION BY store) AS mean` averaged 4.3 times the truth at 30%. A join to the `GROUP BY` did the same, and so did `corr(amount, mean)`.
- **Cause.** Sums over sampled rows that read estimates were typed as smooth. Their small bias is most of a variance, and no replicates measure it.
- **Fix.** A product of such sums, or a sum of nonlinear terms, is sound only by itself or as a factor. A difference of them is bounded.
- **Test.** `NonlinearFormulaTest.showsNoBiasedEstimate`, `intervals/spread_of_window_totals_too_high`.
- **Cost.** A variance or regression of row values that read an estimate shows only its bounds unless they are within 5%, even where its bias would be small.
