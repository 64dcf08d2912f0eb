package prefetch

import (
	"sync/atomic"
	"unsafe"
)

const listCapacity = 128

// List collects the addresses of single cache lines in large tables. A prefetch does not retire until its address is
// translated, so TLB misses overlap only if the instructions are adjacent. The zero value is empty.
type List struct {
	addresses [listCapacity]uintptr
	count     uint
}

// AddLine adds the first cache line of *value, which may be nil. Beyond listCapacity it replaces an earlier address.
func AddLine[T any](l *List, value *T) {
	if value != nil {
		l.addAddress(uintptr(unsafe.Pointer(value)))
	}
}

func (l *List) addAddress(address uintptr) {
	l.addresses[l.count%listCapacity] = address
	l.count++
}

// LoadLines is ForWrite of each added line, and empties l.
func (l *List) LoadLines() {
	if l.count > 0 {
		loadExclusiveLines(&l.addresses[0], uintptr(min(l.count, listCapacity)))
		l.count = 0
	}
}

// Table locates the elements of a slice that another goroutine may replace. Its addresses are never
// dereferenced, so they may be stale.
type Table[T any] struct{ address, length atomic.Uintptr }

// SetElements does not keep values reachable.
func (t *Table[T]) SetElements(values []T) {
	t.address.Store(uintptr(unsafe.Pointer(unsafe.SliceData(values))))
	t.length.Store(uintptr(len(values)))
}

// GetLength returns the number of elements.
func (t *Table[T]) GetLength() int { return int(t.length.Load()) }

// AddElement is AddLine of the element at index, which may be out of range.
func (t *Table[T]) AddElement(l *List, index int) {
	var element *T
	l.addAddress(t.address.Load() + uintptr(index)*unsafe.Sizeof(*element))
}
