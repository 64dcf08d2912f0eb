//go:build cgo

package node

// getOffHeapBytes returns the size of Pebble's block cache, which it allocates in C.
func getOffHeapBytes(memoryBytes int64) int64 { return memoryBytes / blockCacheDivisor }
