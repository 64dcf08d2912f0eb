package prefetch

import "unsafe"

//go:noescape
func loadShared(address unsafe.Pointer, byteCount uintptr)

//go:noescape
func loadExclusive(address unsafe.Pointer, byteCount uintptr)

//go:noescape
func loadExclusiveLines(addresses *uintptr, count uintptr)
