# Header names matched without their combining marks

- **Found by** a model, testing independently.
- **Symptom.** A Devanagari name matched a column that differs in a vowel sign.
- **Cause.** `FileHeader.normalizeName` removed marks as punctuation.
- **Fix.** It keeps them, after composing the name (NFC).
- **Test.** The `U+093E` case of `FileLoaderTest`.
- **Follow-up.** A second model found that the first fix kept the variation selector of a removed emoji. Marks now go with their character (`FileLoaderTest.ignoresAnEmojiWithAVariationSelectorInAName`).
