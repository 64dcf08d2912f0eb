package prefetch

import "unsafe"

//go:noescape
func loadBytes(address unsafe.Pointer, byteCount uintptr)
