// Package prefetch asks the CPU to load memory that is about to be used, so that the cache misses
// of a batch overlap. It has no visible effect, and does nothing outside amd64.
package prefetch

import "unsafe"

// ForRead loads the first byteCount bytes of data, which may be shorter.
func ForRead(data []byte, byteCount uintptr) {
	loadShared(unsafe.Pointer(unsafe.SliceData(data)), byteCount)
}

// ForWrite loads all of *value. value may be nil, or in use by another goroutine.
func ForWrite[T any](value *T) { ForWriteAs[T](value) }

// ForWriteAs is ForWrite of the T whose first field is *field.
func ForWriteAs[T, Field any](field *Field) {
	if field != nil {
		var whole *T
		loadExclusive(unsafe.Pointer(field), unsafe.Sizeof(*whole))
	}
}

// ForElements is ForWrite of each element.
func ForElements[T any](values []T) {
	loadExclusive(unsafe.Pointer(unsafe.SliceData(values)), uintptr(len(values))*unsafe.Sizeof(values[0]))
}
