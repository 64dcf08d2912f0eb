// Package prefetch starts loading memory into the CPU cache, so that the misses of a batch of
// operations overlap. It is a hint: it has no other effect, and none at all except on amd64.
package prefetch

import "unsafe"

// Load prefetches the first byteCount bytes at value, which may be nil or shorter.
func Load[T any](value *T, byteCount uintptr) { loadBytes(unsafe.Pointer(value), byteCount) }
