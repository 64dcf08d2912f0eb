package simbench

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/testing/workload"
)

// Report is the measurement of one run.
type Report struct {
	*workload.Report
	// These are per offered transfer, background work included. GatewayFrames counts both directions
	// between gateways and nodes, Entries counts each Raft entry once, and Syncs those of all Raft logs.
	GatewayFrames, PeerFrames, Entries, Syncs float64
	// RaftFrames is PeerFrames without the nodes' periodic reports, which do not depend on the load.
	RaftFrames float64
	// SealingLag is the age of the newest checkpoint's timestamp at the end of the load.
	SealingLag time.Duration
}

type counters struct {
	sealingLag                                        time.Duration
	gatewayFrameCount, peerFrameCount, raftFrameCount uint64
	stores                                            map[*multiraft.Store]multiraft.Statistics
}

func (b *Bench) readCounters() counters {
	current := counters{b.getSealingLag(), b.network.gatewayFrameCount, b.network.peerFrameCount, b.network.raftFrameCount, map[*multiraft.Store]multiraft.Statistics{}}
	for _, node := range b.Nodes {
		if store := node.GetStore(); store != nil {
			current.stores[store] = store.GetStatistics()
		}
	}
	return current
}

func (b *Bench) getSealingLag() time.Duration {
	var sealedTimestamp uint64
	for _, gateway := range b.Gateways {
		sealedTimestamp = max(sealedTimestamp, gateway.Sealer.GetLastHead().Timestamp)
	}
	return b.Gateways[0].Process.GetWallTime().Sub(time.Unix(0, int64(sealedTimestamp)))
}

// newReport omits the entries and syncs of a store that stopped between first and last.
func newReport(calls *workload.Report, first, last counters) *Report {
	var entryCount, syncCount uint64
	for store, statistics := range last.stores {
		entryCount += statistics.ProposedEntryCount - first.stores[store].ProposedEntryCount
		syncCount += statistics.LogSyncCount - first.stores[store].LogSyncCount
	}
	transferCount := calls.Rate * calls.DurationSeconds
	return &Report{
		Report:        calls,
		SealingLag:    last.sealingLag,
		GatewayFrames: float64(last.gatewayFrameCount-first.gatewayFrameCount) / transferCount,
		PeerFrames:    float64(last.peerFrameCount-first.peerFrameCount) / transferCount,
		RaftFrames:    float64(last.raftFrameCount-first.raftFrameCount) / transferCount,
		Entries:       float64(entryCount) / transferCount,
		Syncs:         float64(syncCount) / transferCount,
	}
}

// String returns one line of totals, and one with the p50 and p99 of each kind of call.
func (r *Report) String() string {
	var text strings.Builder
	fmt.Fprintf(&text, "transfers=%.1f/%.1f", r.P50, r.P99)
	if r.Reads != nil {
		fmt.Fprintf(&text, " reads=%.1f/%.1f", r.Reads.P50, r.Reads.P99)
	}
	fmt.Fprintf(&text, " served=%.0f/s errors=%d gateway_frames=%.2f peer_frames=%.2f entries=%.2f syncs=%.2f sealing_lag=%.2fs\np50/p99 ms:",
		r.TransfersPerSecond, r.ErrorCount, r.GatewayFrames, r.PeerFrames, r.Entries, r.Syncs, r.SealingLag.Seconds())
	for _, kind := range slices.Sorted(maps.Keys(r.Calls)) {
		fmt.Fprintf(&text, " %s=%.1f/%.1f", kind, r.Calls[kind].P50, r.Calls[kind].P99)
	}
	return text.String()
}
