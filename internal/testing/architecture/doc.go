// Package architecture holds the test of the import order that docs/internals/architecture.md describes.
package architecture
