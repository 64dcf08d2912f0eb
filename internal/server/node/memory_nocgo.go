//go:build !cgo

package node

// getOffHeapBytes returns 0, because Pebble allocates its block cache on the Go heap.
func getOffHeapBytes(int64) int64 { return 0 }

func limitOffHeapArenas() {}

func releaseOffHeapMemory() {}
