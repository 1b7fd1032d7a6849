# One operation on a huge numeric ignored the deadline

- **Found by** the generated statements of [constant folding](constant-folding-hangs.md).
- **Symptom.** A constant such as `power(x, 0.01)`, where `x` has 131,000 digits, delayed the response or a cancellation by its whole time: 2.2 to 2.7 s on a busy machine.
- **Cause.** The series of big-math pass no checkpoint, and constants are folded on the session's thread. Their time depends on the digits of the result, up to 3,600.
  Parsing such a number with the JDK is quadratic, and took 0.4 to 0.7 s.
- **Fix.** A series of over 300 digits runs on one of a fixed number of threads (`UninterruptibleCalls`), while its caller passes checkpoints and may abandon it.
  Numerics of over 5,000 characters use Jackson's subquadratic parser.
  Any other constant operation on a numeric of over about 5,000 digits runs on those threads too. At the largest sizes and in a cold JVM,
  a product, quotient or square root had held the session for up to 0.2 s, a conversion to text 0.3 s, and a logarithm 0.55 s.
- **Tests.** `NumericMathTest`, `ConstantEvaluatorTest`.
- **Cost.** An abandoned operation keeps its thread until it ends. Parsing a literal passes no checkpoint.
- **Measured.** With a deadline of 20 ms, operations on a computed constant of 131,000 digits were refused after 24 to 31 ms. With such a literal it took 32 to 67 ms, and 195 ms for the first in a process.
