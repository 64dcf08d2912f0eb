package storage

import (
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// blockCache is Pebble's cache, of which a reservation keeps a part empty.
type blockCache struct {
	*pebble.Cache
	mutex              sync.Mutex
	releaseReservation func()
}

// LimitCache evicts blocks beyond byteCount, which is at most Options.CacheBytes. It is safe on any goroutine.
func (e *Engine) LimitCache(byteCount int64) {
	cache := &e.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if cache.releaseReservation != nil {
		cache.releaseReservation()
	}
	cache.releaseReservation = cache.Reserve(int(cache.MaxSize() - byteCount))
}
