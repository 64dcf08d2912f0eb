//go:build cgo

package node

// getOffHeapBytes returns the size of Pebble's block cache, which it allocates in C, and a quarter more for fragmentation.
func getOffHeapBytes(memoryBytes int64) int64 { return memoryBytes / blockCacheDivisor * 5 / 4 }
