package txn

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

// CellVersion names the version of a cell that the attempt with StartTimestamp writes.
type CellVersion struct {
	ID             keyspace.CellID
	StartTimestamp uint64
}

// FindCellCommits yields, in request order, the commit timestamp of each version that is the latest of its cell, or has a row of its own. It waits for no lock,
// and never fails. 0 proves nothing: the version may have been replaced without such a row, or its range may not have answered.
func (c *Reader) FindCellCommits(versions []CellVersion, deadline time.Duration, done func([]uint64, error)) {
	gatherResults(len(versions), func(index int, done func(uint64, error)) {
		c.FindCellCommit(versions[index], deadline, func(commitTimestamp uint64, _ error) { done(commitTimestamp, nil) })
	}, done)
}

// FindCellCommit is FindCellCommits for one version. It fails if a range has not answered.
func (c *Reader) FindCellCommit(version CellVersion, deadline time.Duration, done func(uint64, error)) {
	key, start := keyspace.AppendCellKey(nil, version.ID), version.StartTimestamp
	encodeScan := func(key []byte, source mvcc.TraceSource) []byte {
		return mvcc.AppendScanTraces(nil, key, append(slices.Clip(key), 0), source, start)
	}
	// A version moves in this order.
	replacedKey := keyspace.AppendReplacedVersionKey(nil, key, start)
	scans := [][]byte{
		encodeScan(key, mvcc.TracesRetained), encodeScan(key, mvcc.TracesInPeriods), encodeScan(replacedKey, mvcc.TracesInPeriods),
		encodeScan(keyspace.AppendArchiveKey(nil, key), mvcc.TracesInPeriods), encodeScan(keyspace.AppendArchiveKey(nil, replacedKey), mvcc.TracesInPeriods),
	}
	c.findTraceCommit(scans, start, deadline, done)
}

// findTraceCommit executes scans until one has a row of the attempt with startTimestamp, and yields its timestamp.
func (c *Reader) findTraceCommit(scans [][]byte, startTimestamp uint64, deadline time.Duration, done func(uint64, error)) {
	if len(scans) == 0 {
		done(0, nil)
		return
	}
	if c.options.Sender.IsUnavailable(mvcc.GetOperationKey(scans[0])) {
		done(0, ErrUnavailable)
		return
	}
	c.sendOperation(protocol.KindRead, deadline, mvcc.GetOperationKey(scans[0]), scans[0], func(answer reply) {
		var page mvcc.TracePage
		switch {
		case answer.status != mvcc.StatusOK || json.Unmarshal(answer.payload, &page) != nil:
			done(0, cmp.Or(answer.err, errMalformedOperation))
		case len(page.Traces) > 0 && page.Traces[0].StartTimestamp == startTimestamp:
			done(page.Traces[0].Timestamp, nil)
		default:
			c.findTraceCommit(scans[1:], startTimestamp, deadline, done)
		}
	})
}
