package multiraft

import "github.com/kalden/kalden/internal/network/protocol"

// A round that waits for the disk delays all later operations of its range. A leader that misses its cache
// therefore reads the rows of a write when it arrives, while it replicates.

const (
	// maxPrefetchJobCount bounds the threads that wait for the disk. Each has the reads of a request in flight.
	maxPrefetchJobCount = 16
	// maxRowPrefetchCount bounds the requests of a shard that wait for a job. Rounds read the rows of the others.
	maxRowPrefetchCount = 256
)

type rowPrefetch struct {
	reader     StorageReader
	operations []byte
}

// queueRowPrefetch runs in the shard.
func (r *replica) queueRowPrefetch(request *clientRequest) {
	if r.applier.readsAhead && r.isLeader() && request.Kind == protocol.KindWrite && len(r.shard.rowPrefetches) < maxRowPrefetchCount {
		r.shard.rowPrefetches = append(r.shard.rowPrefetches, rowPrefetch{r.machine.(StorageReader), request.Operations})
	}
}

// startRowPrefetches starts one job for the waiting requests of all shards.
func (e *executor) startRowPrefetches() {
	var started []rowPrefetch
	for index := 0; index < shardCount && e.prefetchJobCount < maxPrefetchJobCount; index++ {
		if h := &e.store.shards[index]; len(h.rowPrefetches) > 0 {
			started, h.rowPrefetches = append(started, h.rowPrefetches...), clearSlice(h.rowPrefetches)
		}
	}
	if len(started) == 0 {
		return
	}
	e.prefetchJobCount++
	e.store.options.Loop.Go(func() {
		for _, prefetch := range started {
			prefetch.reader.PrefetchRows(prefetch.operations)
		}
	}, func() {
		e.prefetchJobCount--
		e.startRowPrefetches()
	})
}
