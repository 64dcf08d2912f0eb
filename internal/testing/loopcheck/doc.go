// Package loopcheck tests that the event loop of a real node waits for no file operation.
package loopcheck
