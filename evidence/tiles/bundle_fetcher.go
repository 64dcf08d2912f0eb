package tiles

import (
	"context"
	"fmt"
	"sync"

	"github.com/kalden/kalden/evidence"
)

// bundleFetcher lets up to ExportOptions.FetchBundleCount consecutive bundles share one call of FetchLeaves.
type bundleFetcher struct {
	options *ExportOptions
	// No call reads a leaf from endIndex on.
	endIndex uint64
	// fetchBatch returns the leaves in [batchStartIndex, batchEndIndex). Only its first call fetches them.
	fetchBatch                     func() ([][]byte, error)
	batchStartIndex, batchEndIndex uint64
}

// planFetch must be called in the order of the bundles. It does no I/O, and its results may be called concurrently.
func (f *bundleFetcher) planFetch(ctx context.Context, bundle Tile) (fetchLeaves func() ([][]byte, error)) {
	startIndex := bundle.Index * evidence.BundleSize
	if startIndex >= f.batchEndIndex {
		count := min(uint64(max(f.options.FetchBundleCount, 1))*evidence.BundleSize, f.endIndex-startIndex)
		f.batchStartIndex, f.batchEndIndex = startIndex, startIndex+count
		f.fetchBatch = sync.OnceValues(func() ([][]byte, error) { return f.fetchLeaves(ctx, startIndex, int(count)) })
	}
	fetchBatch, offset := f.fetchBatch, startIndex-f.batchStartIndex
	return func() ([][]byte, error) {
		leaves, err := fetchBatch()
		if err != nil {
			return nil, err
		}
		return leaves[offset:][:bundle.Width], nil
	}
}

func (f *bundleFetcher) fetchLeaves(ctx context.Context, startIndex uint64, count int) ([][]byte, error) {
	leaves, err := f.options.FetchLeaves(ctx, startIndex, count)
	if err != nil {
		return nil, fmt.Errorf("fetch %d records from index %d: %w", count, startIndex, err)
	}
	if len(leaves) != count {
		return nil, fmt.Errorf("received %d records from index %d, expected %d", len(leaves), startIndex, count)
	}
	return leaves, nil
}
