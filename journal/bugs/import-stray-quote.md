# Two stray quotes dropped a transfer

**Found by** a model that read public bug reports of other importers.

**Symptom.** One reference started with a quote and the next ended with an inch mark. The second row became part of the first reference.

**Cause.** That is valid CSV with a line break in a field.

**Fix.** A record is refused if two of its lines have the fields of a row each. Refusing every line break would reject valid references.

**Test.** `TestFaultNamesItsLineAndCause`.
