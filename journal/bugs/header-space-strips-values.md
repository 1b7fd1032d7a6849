# A space at the end of a header strips every value

- **Found by** a model, reading the loader.
- **Symptom.** Under the header `id,name ` the loader removed the outer spaces of all unquoted text.
- **Cause.** `FileHeader.detectPadding` asked for a space around each name but the first. With two columns, the end of the line sufficed.
- **Fix.** Each delimiter must also have a space beside it.
- **Test.** `FileLoaderTest.keepsSpacesIfOnlyTheHeaderLineEndsWithOne`.
