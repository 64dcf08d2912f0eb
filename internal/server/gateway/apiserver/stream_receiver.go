package apiserver

import (
	"cmp"
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/admission"
	"github.com/kalden/kalden/internal/server/gateway/authentication"
)

const (
	// maxJobResultBytes divides a message of large reads into jobs, between which the backlog is checked.
	maxJobResultBytes = 8 << 20
	// Items are refused while less than refusalHeadroomBytes remain for their identity. That memory
	// receives and answers further messages, so overload does not end the stream.
	refusalHeadroomBytes = 16 << 20
	// A backlog of online reads that is full for stuckBacklogTimeout consists of reads that wait for a lock or a range.
	stuckBacklogTimeout = 500 * time.Millisecond
)

var errBacklogStuck = status.Error(codes.Unavailable, "too many earlier reads of this stream wait for a lock or an unavailable range")

// receiveJobs submits the items of the stream until it fails or the client has closed it.
func (t *itemStream) receiveJobs(ctx context.Context) error {
	loop := t.server.core.Loop
	scheduleHandover := eventloop.NewTrigger(loop, func() {
		t.handOverItems(t.finishedOnLoop)
		eventloop.ExpediteGoroutine()
		clear(t.finishedOnLoop)
		t.finishedOnLoop = t.finishedOnLoop[:0]
	})
	start := func(started *item, done func()) { started.startCall(ctx, t.server.core, done) }
	isAbandoned := func() bool { return ctx.Err() != nil || t.server.isAdmissionClosed.Load() }
	finish := func(ended *item, refusal error) {
		if ended.setRefusal(t.server.explainRefusal(refusal)); ended.err == nil && ended.resultBytes > 0 {
			ended.reserveRecords(t.reservation)
		}
		t.finishedOnLoop = append(t.finishedOnLoop, ended)
		scheduleHandover()
	}
	submitItems := func(items []*item, isBulk bool) {
		if len(items) > 0 {
			t.submitJob(&admission.Job[*item]{
				Class: admission.Class{Identity: t.identity, IsBulk: isBulk},
				Items: items, Start: start, Finish: finish, IsAbandoned: isAbandoned, ArrivalTime: loop.Now(),
			})
		}
	}
	for {
		items, decodedBytes, err := t.receiveItems()
		if err != nil {
			return err
		}
		// Each item frees an equal part of the message.
		partBytes := decodedBytes / max(1, len(items))
		t.reservation.AdjustBytes(partBytes*len(items) - decodedBytes)
		for len(items) > 0 {
			t.refuseBehindStuckBacklog(items)
			reserved := t.reserveJob(items, partBytes)
			items = items[len(reserved):]
			online, bulk := t.separateBulk(reserved)
			t.hasBulkItems = t.hasBulkItems || len(bulk) > 0
			submitItems(online, false)
			submitItems(bulk, true)
			if len(items) == 0 && t.isShedding() {
				break
			}
			if err := t.waitForBacklog(ctx); err != nil {
				return err
			}
		}
	}
}

// separateBulk moves the marked transfers and the large reads out of items. Each item of a stream is a call of its own, so the
// others are online however many share a message.
func (t *itemStream) separateBulk(items []*item) (online, bulk []*item) {
	online = items[:0]
	for _, current := range items {
		if current.isBulk || t.queue == t.server.reads && current.cost >= minBulkReadCost {
			bulk = append(bulk, current)
		} else {
			online = append(online, current)
		}
	}
	return online, bulk
}

// reserveJob returns a prefix of items. It reserves the memory of their calls, or else refuses them.
func (t *itemStream) reserveJob(items []item, partBytes int) []*item {
	var count, resultBytes, callBytes int
	for ; count < len(items) && resultBytes < maxJobResultBytes; count++ {
		resultBytes += items[count].resultBytes
		callBytes += items[count].reservedBytes
	}
	refusal := t.reservation.ReserveWithHeadroom(callBytes, refusalHeadroomBytes)
	prefix := make([]*item, count)
	for index := range prefix {
		current := &items[index]
		if refusal != nil {
			current.setRefusal(refusal)
			current.call, current.reservedBytes, current.resultBytes = nil, 0, 0
		}
		current.reservedBytes += partBytes
		prefix[index] = current
	}
	return prefix
}

func (t *itemStream) submitJob(submitted *admission.Job[*item]) {
	resultBytes, cost, hasCall := 0, 0, false
	for _, queued := range submitted.Items {
		resultBytes, cost = resultBytes+queued.resultBytes, cost+queued.cost
		hasCall = hasCall || queued.call != nil
	}
	t.mutex.Lock()
	t.unsentCount += len(submitted.Items)
	t.backlogBytes += resultBytes
	isEnding := t.isEnding
	t.mutex.Unlock()
	if hasCall && !isEnding {
		t.server.cohorts.ScheduleCalls(cost, func() { t.queue.SubmitJob(submitted) })
		return
	}
	// An ending stream answers at once, so that its client can use another gateway while
	// earlier items finish. An item without a call keeps the error that it has.
	for _, refused := range submitted.Items {
		refused.setRefusal(errShuttingDown)
	}
	t.handOverItems(submitted.Items)
}

// waitForBacklog returns once the stream may start more items. A stuck backlog leaves room for small reads and refusals.
func (t *itemStream) waitForBacklog(ctx context.Context) error {
	t.isBacklogStuck = t.isBacklogStuck && t.isBacklogged(maxBacklogBytes/2)
	mustWait := func() bool {
		if t.isBacklogStuck {
			return t.isBacklogged(maxBacklogBytes + 2*maxJobResultBytes)
		}
		return t.isBacklogged(maxBacklogBytes)
	}
	if !mustWait() {
		return nil
	}
	// While the stream is not read, gRPC buffers its flow-control window.
	if err := t.reservation.ReserveBytes(getMaxUnreadBytes(ctx)); err != nil {
		return err
	}
	defer t.reservation.AdjustBytes(-getMaxUnreadBytes(ctx))
	timeouts := time.Tick(stuckBacklogTimeout)
	for mustWait() {
		select {
		case <-t.receiverWakeup:
		case <-timeouts:
			// Bulk reads wait for capacity, and unsent responses for the client. One response can be a heartbeat.
			t.mutex.Lock()
			t.isBacklogStuck = t.isBacklogStuck || t.queue == t.server.reads && !t.hasBulkItems && len(t.responses) <= 1
			t.mutex.Unlock()
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}

// refuseBehindStuckBacklog refuses the reads of entries and records among items that a stuck backlog has no room for, so that the others need not wait.
func (t *itemStream) refuseBehindStuckBacklog(items []item) {
	if !t.isBacklogStuck || !t.isBacklogged(maxBacklogBytes) {
		return
	}
	for index := range items {
		refused := &items[index]
		if _, isBalanceRead := refused.call.(ledger.Call[*kaldenv1.ReadBalancesResponse]); refused.resultBytes > 0 && !isBalanceRead {
			refused.setRefusal(errBacklogStuck)
			refused.call, refused.reservedBytes, refused.resultBytes = nil, 0, 0
		}
	}
}

// getRefusal returns the error for items that arrive now, or nil if they may be admitted.
func (t *itemStream) getRefusal(isBulk bool) error {
	if t.queue.IsRefusing(admission.Class{Identity: t.identity, IsBulk: isBulk}) || t.isShedding() && t.isBacklogged(maxBacklogBytes) {
		return admission.ErrOverloaded
	}
	return nil
}

// isShedding reports whether the stream refuses the messages beyond maxBacklogBytes instead of leaving them
// unread, where admission control would never see their age. Unread refusals pause the stream all the same.
func (t *itemStream) isShedding() bool {
	return t.queue.HasLastingSurge(admission.Class{Identity: t.identity}) && !t.isBacklogged(maxBacklogBytes+2*maxJobResultBytes)
}

func (t *itemStream) isBacklogged(maxBytes int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.backlogBytes > maxBytes || t.unsentCount > maxUnsentCount
}

// receiveStreamMessage reads the next message if the caller has the role of method. It returns
// the credential as it is after that, so revocation and changed roles apply to open streams.
func (t *itemStream) receiveStreamMessage(ctx context.Context, message ledgerMessage, method string) (credential *config.Credential, decodedBytes int, err error) {
	defer func() { t.server.reportDenial(ctx, method, err) }()
	header, err := receiveMessageHeader(ctx)
	if err != nil {
		return nil, 0, err
	}
	if _, err := t.server.authorizeCaller(ctx, method); err != nil {
		return nil, 0, err
	}
	if decodedBytes, err = receiveMessage(ctx, t.reservation, header, message); err != nil {
		return nil, 0, err
	}
	connection := getConnection(ctx)
	connection.socket.RecordUse(authentication.GetCaller(ctx).Identity)
	connection.paced.RecordStreamMessage()
	credential, err = t.server.authorizeCaller(ctx, method)
	return credential, decodedBytes, cmp.Or(err, checkFields(message))
}
