//go:build !amd64

package prefetch

import "unsafe"

func loadShared(unsafe.Pointer, uintptr) {}

func loadExclusive(unsafe.Pointer, uintptr) {}

func loadExclusiveLines(*uintptr, uintptr) {}
