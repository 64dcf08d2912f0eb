package apiserver

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/grpc/status"

	"github.com/kalden/kalden/internal/base/eventloop"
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
	// A large result is reserved only if resultHeadroomBytes remain, so pages that wait for a lock or a range leave memory to small reads.
	resultHeadroomBytes = 3 * refusalHeadroomBytes
)

// receiveJobs submits the items of the stream until it fails or the client has closed it.
func (t *itemStream) receiveJobs(ctx context.Context) error {
	loop := t.server.core.Loop
	scheduleHandover := eventloop.NewTrigger(loop, func() {
		t.handOverItems(t.finishedOnLoop)
		eventloop.ExpediteGoroutine()
		clear(t.finishedOnLoop)
		t.finishedOnLoop = t.finishedOnLoop[:0]
	})
	start := func(started *item, done func()) {
		started.reserveResult(t.reservation)
		started.startCall(ctx, t.server.core, done)
	}
	isAbandoned := func() bool { return ctx.Err() != nil || t.server.isAdmissionClosed.Load() }
	finish := func(ended *item, refusal error) {
		if ended.setRefusal(t.server.explainRefusal(refusal)); ended.err == nil && ended.resultBytes > 0 {
			ended.reserveRecords(t.reservation)
		}
		t.finishedOnLoop = append(t.finishedOnLoop, ended)
		scheduleHandover()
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
			reserved := t.reserveJob(items, partBytes)
			items = items[len(reserved):]
			for len(reserved) > 0 {
				var equal []*item
				equal, reserved = separateKind(reserved)
				t.submitJob(&admission.Job[*item]{
					Class: admission.Class{Identity: t.identity, Kind: equal[0].kind},
					Items: equal, Start: start, Finish: finish, IsAbandoned: isAbandoned, ArrivalTime: loop.Now(),
				})
			}
			if err := t.waitForBacklog(ctx); err != nil {
				return err
			}
		}
	}
}

// separateKind returns the items with the kind of the first, and the others. Each item of a stream is a call of its own,
// so it is online however many share a message.
func separateKind(items []*item) (equal, others []*item) {
	kind := items[0].kind
	equal = items[:0]
	for _, current := range items {
		if current.kind == kind {
			equal = append(equal, current)
		} else {
			others = append(others, current)
		}
	}
	return equal, others
}

// getBacklogBytes returns what the unfinished item adds to itemStream.backlogBytes. Online reads add nothing: if they
// paused their stream, its excess would age unread, where admission control could neither see nor refuse it.
func (i *item) getBacklogBytes() int {
	if i.kind.IsBulk() {
		return i.resultBytes
	}
	return 0
}

// reserveResult reserves unreservedBytes, or else refuses the item.
func (i *item) reserveResult(reservation *admission.Reservation) {
	if i.unreservedBytes == 0 || i.call == nil {
		return
	}
	if i.err = reservation.ReserveWithHeadroom(i.unreservedBytes, resultHeadroomBytes); i.err != nil {
		i.call = nil
		return
	}
	i.reservedBytes += i.unreservedBytes
}

// reserveJob returns a prefix of items. It reserves the memory of their calls, or else refuses them.
func (t *itemStream) reserveJob(items []item, partBytes int) []*item {
	var count, resultBytes, callBytes int
	for ; count < len(items) && resultBytes < maxJobResultBytes; count++ {
		resultBytes += items[count].getBacklogBytes()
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
		resultBytes, cost = resultBytes+queued.getBacklogBytes(), cost+queued.cost
		hasCall = hasCall || queued.call != nil
	}
	t.mutex.Lock()
	t.unsentCount += len(submitted.Items)
	t.backlogBytes += resultBytes
	isEnding := t.isEnding
	t.mutex.Unlock()
	if hasCall && !isEnding {
		t.server.cohorts.ScheduleCalls(cost, submitted.Class.Kind.IsWrite(), func() { t.server.scheduler.SubmitJob(submitted) })
		return
	}
	// An ending stream answers at once, so that its client can use another gateway while
	// earlier items finish. An item without a call keeps the error that it has.
	for _, refused := range submitted.Items {
		refused.setRefusal(errShuttingDown)
	}
	t.handOverItems(submitted.Items)
}

// waitForBacklog returns once the stream may start more items.
func (t *itemStream) waitForBacklog(ctx context.Context) error {
	if !t.isBacklogged() {
		return nil
	}
	// While the stream is not read, gRPC buffers its flow-control window.
	if err := t.reservation.ReserveBytes(getMaxUnreadBytes(ctx)); err != nil {
		return err
	}
	defer t.reservation.AdjustBytes(-getMaxUnreadBytes(ctx))
	for t.isBacklogged() {
		select {
		case <-t.receiverWakeup:
		case <-ctx.Done():
			return status.FromContextError(ctx.Err()).Err()
		}
	}
	return nil
}

// getRefusal returns the error for items of kind and cost that arrive now, or nil if they may be admitted.
func (t *itemStream) getRefusal(kind admission.Kind, cost int) error {
	if t.server.scheduler.RefuseEarly(admission.Class{Identity: t.identity, Kind: kind}, cost) {
		return admission.ErrOverloaded
	}
	return nil
}

// countWithheldCalls assumes that withheldCount calls resemble the received items.
func (t *itemStream) countWithheldCalls(received []item, withheldCount uint32) {
	if withheldCount == 0 {
		return
	}
	costByKind := map[admission.Kind]int{}
	for index := range received {
		costByKind[received[index].kind] += received[index].cost
	}
	for kind, cost := range costByKind {
		t.server.scheduler.CountWithheldCost(admission.Class{Identity: t.identity, Kind: kind}, cost*int(withheldCount)/len(received))
	}
}

// getRetryDelayMs returns zero unless the gateway has refused one of answered for overload.
func (t *itemStream) getRetryDelayMs(answered []*item) uint32 {
	for _, current := range answered {
		if errors.Is(current.err, admission.ErrOverloaded) || errors.Is(current.err, admission.ErrMemoryExhausted) {
			return uint32(t.server.scheduler.GetRetryDelay(admission.Class{Identity: t.identity, Kind: current.kind}).Milliseconds())
		}
	}
	return 0
}

func (t *itemStream) isBacklogged() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.backlogBytes > maxBacklogBytes || t.unsentCount > maxUnsentCount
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
