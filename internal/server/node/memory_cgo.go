//go:build cgo

package node

/*
#include <stdlib.h>
#ifdef __GLIBC__
#include <malloc.h>
static void limit_arenas(int count) { mallopt(M_ARENA_MAX, count); }
static void trim_arenas(void) { malloc_trim(0); }
#else
static void limit_arenas(int count) {}
static void trim_arenas(void) {}
#endif
*/
import "C"

// getOffHeapBytes returns the size of Pebble's block cache, which it allocates in C, and a quarter more for fragmentation.
func getOffHeapBytes(memoryBytes int64) int64 { return memoryBytes / blockCacheDivisor * 5 / 4 }

// limitOffHeapArenas keeps glibc from giving each thread an arena, each of which could grow to the size of the block cache.
func limitOffHeapArenas() { C.limit_arenas(1) }

// releaseOffHeapMemory returns the free pages of the C allocator to the kernel.
func releaseOffHeapMemory() { C.trim_arenas() }
