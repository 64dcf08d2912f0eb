// Package architecture holds the tests of the repository's structure: the import order that
// docs/internals/architecture.md describes, and the links of the Markdown pages.
package architecture
