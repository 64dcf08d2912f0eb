//go:build !linux || !(amd64 || arm64)

package fastexit

// StartMemoryHolder does nothing on this platform.
func StartMemoryHolder() error { return nil }
