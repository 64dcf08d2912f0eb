# A limited credential took over another's import

**Found by** the independent test of earlier leads, a model. A credential with prefixes named the operator's `import_id`, learnt a transfer ID that it may not read, and posted at the next position, which ended that import.

**Cause.** An import ID belongs to all identities, and the prefixes were checked only against the postings of the request.

**Fix.** For such a credential, the gateway first reads the import's first transfer, and denies the call if another identity has posted it. Until that has committed, no later position can be written.
A separate namespace for each identity was rejected: an import that began before the upgrade would start again from its first row.

**Cost.** Two reads for each call of a limited credential, which can no longer finish another identity's import. It can still be the first to use a name.

**Test.** `TestAPI/account_prefixes/import_of_another_identity`.
