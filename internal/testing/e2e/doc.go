// Package e2e tests the public API on a cluster of real processes. It has no other code.
package e2e
