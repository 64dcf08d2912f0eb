# A credential without the role `post` moved money through an import

**Found by** the independent test of access control, a model.

**Symptom.** The roles `import` and `force` alone committed a forced transfer.

**Cause.** `security.md` grants both only together with `post`, but `ImportTransfers` and `api.md` followed another list.

**Fix.** The call needs all three roles.

**Test.** `TestAPI`, case "import without the role post".
