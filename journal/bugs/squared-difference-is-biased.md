# A difference times itself was shown as an estimate

- **Found by** a model that tested estimates independently, on real processes.
- **Symptom.** For a difference `d` of two nearly equal means, `d * d` averaged 161 times its true value at a 10% sample and 28 times at 40% (40 draws each). Its intervals covered. `power(d, 2)` was already bounded.
- **Fix.** A product with a repeated factor that is a difference has the trait `SQUARED_DIFFERENCE`, and is shown only if its bounds are narrow.
  Typing it as bounded would also have hidden R² and the variance of groups' differences, which are lowered to such products.
- **Not changed.** `1 / d` has no finite mean if `d` may be 0. A quotient by a count of about one seen row is shown only in lucky samples, where it averaged 0.45 times its true value. Both intervals covered.
- **Test.** `ApproximateAnswerTest.squareOfADifferenceHasOnlyBounds`.
