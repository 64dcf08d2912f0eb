// Package architecture holds the test of the import order that docs/architecture.md describes.
package architecture
