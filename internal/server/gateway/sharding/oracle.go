package sharding

import (
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/prefetch"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/kv/oracle"
)

var oracleKey = keyspace.TableOracle.GetStartKey()

// oracleClient is the txn.Oracle of a shard. The gateway's own client fetches the timestamps, so it
// has learned the revoked keys and the changes of the tails that apply to one before a shard receives it.
type oracleClient struct {
	shard  *Shard
	unsent []timestampRequest
	// writes holds the writes of unsent.
	writes  []oracle.Write
	results []timestampResult
}

// timestampRequest holds the arguments of one method. At most one of blockSize, writes and watches is set.
type timestampRequest struct {
	waiter    oracle.Waiter
	deadline  time.Duration
	blockSize int
	writes    []oracle.Write
	watches   []oracle.Watch
}

type timestampResult struct {
	waiter    oracle.Waiter
	timestamp uint64
	err       error
	sourceID  slowtrace.NodeID
}

// GetTimestamp implements txn.Oracle.
func (o *oracleClient) GetTimestamp(deadline time.Duration, waiter oracle.Waiter) {
	o.addRequest(timestampRequest{waiter: waiter, deadline: deadline})
}

// GetBlock implements txn.Oracle.
func (o *oracleClient) GetBlock(count int, deadline time.Duration, waiter oracle.Waiter) {
	o.addRequest(timestampRequest{waiter: waiter, deadline: deadline, blockSize: count})
}

// GetCommitTimestamp implements txn.Oracle.
func (o *oracleClient) GetCommitTimestamp(writes []oracle.Write, deadline time.Duration, waiter oracle.Waiter) {
	o.writes = append(o.writes, writes...)
	o.addRequest(timestampRequest{waiter: waiter, deadline: deadline, writes: o.writes[len(o.writes)-len(writes):]})
}

// GetReadTimestamp implements txn.Oracle.
func (o *oracleClient) GetReadTimestamp(watches []oracle.Watch, deadline time.Duration, waiter oracle.Waiter) {
	o.addRequest(timestampRequest{waiter: waiter, deadline: deadline, watches: watches})
}

func (o *oracleClient) addRequest(request timestampRequest) {
	o.unsent = appendPrefetching(o.unsent, request)
	o.shard.requestStep()
}

// GetTailChanges implements txn.Oracle.
func (o *oracleClient) GetTailChanges() (changes []keyspace.TailChange, knownTimestamp uint64) {
	return o.shard.group.options.Oracle.GetTailChanges()
}

// IsUnavailable implements txn.Oracle.
func (o *oracleClient) IsUnavailable() bool { return o.shard.sender.IsUnavailable(oracleKey) }

// forwardRequests runs on the loop.
func (o *oracleClient) forwardRequests() {
	target, proxies := o.shard.group.options.Oracle, make([]waiterProxy, len(o.unsent))
	for index := range o.unsent {
		if nextIndex := index + prefetchDistance; nextIndex < len(o.unsent) && len(o.unsent[nextIndex].watches) > 0 {
			prefetch.ForWrite(&o.unsent[nextIndex].watches[0])
		}
		request, proxy := &o.unsent[index], &proxies[index]
		switch *proxy = (waiterProxy{o, request.waiter}); {
		case request.blockSize > 0:
			target.GetBlock(request.blockSize, request.deadline, proxy)
		case len(request.writes) > 0:
			target.GetCommitTimestamp(request.writes, request.deadline, proxy)
		case len(request.watches) > 0:
			target.GetReadTimestamp(request.watches, request.deadline, proxy)
		default:
			target.GetTimestamp(request.deadline, proxy)
		}
	}
	o.unsent, o.writes = recycleSlice(o.unsent), recycleSlice(o.writes)
}

func (o *oracleClient) deliverResults() {
	for index, received := range o.results {
		prefetch.ForBatch(o.results, index, func(next *timestampResult) any { return next.waiter })
		o.shard.setSource(received.sourceID)
		received.waiter.HandleTimestamp(received.timestamp, received.err)
	}
	o.results = recycleSlice(o.results)
}

// waiterProxy represents a waiter of a shard in the gateway's oracle client.
type waiterProxy struct {
	client *oracleClient
	waiter oracle.Waiter
}

// HandleTimestamp implements oracle.Waiter.
func (p *waiterProxy) HandleTimestamp(timestamp uint64, err error) {
	o, group := p.client, p.client.shard.group
	if len(o.results) == 0 {
		group.scheduleStep()
	}
	o.results = appendPrefetching(o.results, timestampResult{p.waiter, timestamp, err, group.options.Trace.GetSourceID()})
}
