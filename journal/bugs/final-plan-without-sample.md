# A final plan that no sample shortens is refused

**This bug is open.**

- **Found by** a model, while fixing [slow final plans](k2-final-plan-many-groups.md), whose last item shows why no fallback can answer it.
- **Symptom.** Two gathered rows, joined with 10^12 generated ones, fail with 53000 although every partition responded.
