package router

import (
	"fmt"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/base/slowtrace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// GetTrace returns the record of slow requests and leader searches. Its source is the node whose
// response the router is handling.
func (r *Router) GetTrace() *slowtrace.Trace { return &r.trace }

// traceRequest records batch, which is about to be freed, if it was slow.
func (r *Router) traceRequest(batch *request) {
	now := r.loop.Now()
	if len(batch.ids) == 0 || now-batch.firstSendTime < slowtrace.MinWaitDuration {
		return
	}
	event := slowtrace.Event{Kind: slowtrace.KindRequest, Address: batch.target.address}
	r.recordWait(event, batch.entry, batch.firstSendTime, now, func(event *slowtrace.Event) {
		kind, result := "read", "ended"
		if batch.kind == protocol.KindWrite {
			kind = "write"
		}
		if batch.target.isDown {
			result = "abandoned because the node is down"
		} else if batch.unansweredCount > 0 {
			result = "routed again"
		}
		event.Detail = fmt.Sprintf("%s of %s with operation_count=%d, %s", kind, getTableName(batch.entry), len(batch.operations), result)
		if batch.queuedTime != 0 {
			event.Steps = []slowtrace.Step{{Name: "queued", Duration: batch.queuedTime - batch.firstSendTime}, {Name: "replicated", Duration: now - batch.queuedTime}}
		}
	})
}

// traceSearch records the search of entry, which has found a leader, if it was slow.
func (r *Router) traceSearch(entry *cachedRange, now time.Duration) {
	// A search whose one operation has expired or completed stays set until the next flush.
	if search := entry.search; search != nil && now-search.startTime >= slowtrace.MinWaitDuration && now <= search.nextAttemptTime+sweepInterval {
		event := slowtrace.Event{Kind: slowtrace.KindLeaderSearch, Address: entry.leader.address}
		r.recordWait(event, entry, search.startTime, now, func(event *slowtrace.Event) { event.Detail = getTableName(entry) })
	}
}

func (r *Router) recordWait(event slowtrace.Event, entry *cachedRange, startTime, now time.Duration, describe func(*slowtrace.Event)) {
	event.StartTime, event.Duration, event.RangeID = startTime, now-startTime, uint64(entry.route.Descriptor.ID)
	r.trace.RecordEvent(event, describe)
}

func getTableName(entry *cachedRange) string {
	return keyspace.GetTable(entry.route.Descriptor.StartKey).String()
}
