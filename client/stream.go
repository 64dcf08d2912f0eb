package client

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	maxBatchItemCount = 512
	maxBatchBytes     = 1 << 20
	reopenDelay       = 50 * time.Millisecond
	// openPollInterval is how often the first large batch checks whether its streams are open.
	openPollInterval = 200 * time.Microsecond
	// From lingerCallCount calls in flight on, the sender waits lingerPerCall for each of them after a partial
	// batch, so that the cost of a message is shared by more calls (journal/decisions/batch-intervals.md).
	lingerCallCount = 128
	lingerPerCall   = 2 * time.Microsecond
	maxLingerDelay  = 1500 * time.Microsecond
)

// stream is one streaming call to one gateway, reopened whenever it ends.
type stream[Request, Result any] struct {
	dispatcher   *dispatcher[Request, Result]
	gatewayIndex int
	wakeup       chan struct{}
	// isOpen is true from the gateway's first heartbeat until the session ends. It changes under mutex.
	isOpen  atomic.Bool
	session atomic.Pointer[session]
	// openingSession is nil unless the stream awaits its first heartbeat.
	openingSession atomic.Pointer[session]
	// replacement, unless nil, is the next session. isReplacing is set while one is being opened.
	replacement atomic.Pointer[replacementStream]
	isReplacing atomic.Bool
	// openErr is why the latest session failed to open, or nil if it did open.
	openErr atomic.Pointer[error]
	// silentTickCount counts the ticks for which the receiver has been waiting for a message.
	silentTickCount atomic.Int64
	// messageWaitTickCount is silentTickCount without the resets by observeProgress. hasExpiredCall is set if a call has expired in those ticks.
	messageWaitTickCount atomic.Int64
	hasExpiredCall       atomic.Bool
	// rank is the gateway_rank of the latest message.
	rank    atomic.Uint32
	routing routingState
	// isUnready is from the latest message. stuckTickCount counts the ticks for which it has been set,
	// and calls have been in flight without a final result.
	isUnready      atomic.Bool
	stuckTickCount atomic.Int64
	// unreadyTickCount is stuckTickCount with or without calls in flight.
	unreadyTickCount atomic.Int64
	throttle         throttle
	// unaryBytes is the size of the unary requests in flight, which end with unaryCtx. Each has at least 1, unless it is to stay.
	unaryBytes atomic.Int64
	// adminCallCount counts those that are to stay.
	adminCallCount atomic.Int64
	// unansweredTickCount counts the ticks for which calls or a probe have been in flight without any answer, and without
	// any byte reaching the gateway.
	unansweredTickCount atomic.Int64
	isProbing           atomic.Bool
	// bytesBeforeProbe is the size of the requests in flight at the latest probe. It belongs to runTimers.
	bytesBeforeProbe int64
	// uploadedBytes is what the gateway has received on the connection in uploadTickCount ticks, which belongs to runTimers.
	uploadedBytes   atomic.Uint64
	uploadTickCount int64
	// receivedBytes is that of the connection at the latest tick, and surplusBytes the part beyond heartbeats that has not
	// counted as progress yet. They belong to runTimers.
	receivedBytes, surplusBytes int64
	// backlogTickCount counts the ticks at which window has been full since unsent was last empty. It belongs to runTimers.
	backlogTickCount int64
	// isLagging is window.isLagging at the latest tick.
	isLagging atomic.Bool
	// finishedCount counts the final results since the latest tick.
	finishedCount atomic.Int64
	// unansweredCount is the size of unsent and inFlight after the latest call or result.
	unansweredCount atomic.Int64

	// encodeMutex is held while requests are being encoded. No such call may finish meanwhile,
	// because its caller could then modify the request. It is acquired before mutex.
	encodeMutex sync.Mutex
	mutex       sync.Mutex
	unsent      []*call[Request, Result]
	inFlight    inFlightTable[call[Request, Result]]
	window      sendWindow
	// minDeadline is a lower bound of the deadlines in unsent.
	minDeadline time.Duration
	// unaryBytesByTimeout divides unaryBytes by the timeouts of the calls.
	unaryBytesByTimeout map[time.Duration]int64
}

// session is one incarnation of a stream. Its context ends when the gateway fails or stops responding.
type session struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	// unaryCtx ends the unary calls. It passes to the next session if this one only leaves an unready gateway, or late results.
	unaryCtx context.Context
	// openTime is that of the first heartbeat.
	openTime      time.Time
	isReplacement bool
	// isEnding makes the sender hold back new calls. Once none is in flight, it sets hasLeft and ends the session.
	isEnding, hasLeft atomic.Bool
}

func newStream[Request, Result any](d *dispatcher[Request, Result], gatewayIndex int) *stream[Request, Result] {
	return &stream[Request, Result]{dispatcher: d, gatewayIndex: gatewayIndex, wakeup: make(chan struct{}, 1), unaryBytesByTimeout: map[time.Duration]int64{}}
}

func (s *stream[Request, Result]) getURL() string {
	return s.dispatcher.client.options.URLs[s.gatewayIndex]
}

// enqueueCall takes ownership of c, unless the stream is closed.
func (s *stream[Request, Result]) enqueueCall(c *call[Request, Result]) bool {
	s.mutex.Lock()
	if !s.isOpen.Load() {
		s.mutex.Unlock()
		return false
	}
	s.unsent = append(s.unsent, c)
	s.minDeadline = min(s.minDeadline, c.deadline)
	s.updateUnansweredCount()
	isFirst := len(s.unsent) == 1
	s.mutex.Unlock()
	if isFirst {
		s.wakeSender()
	}
	return true
}

func (s *stream[Request, Result]) wakeSender() {
	select {
	case s.wakeup <- struct{}{}:
	default:
	}
}

func (s *stream[Request, Result]) waitForWakeup(ctx context.Context) {
	select {
	case <-s.wakeup:
	case <-ctx.Done():
	}
}

// updateUnansweredCount requires mutex.
func (s *stream[Request, Result]) updateUnansweredCount() {
	s.unansweredCount.Store(int64(len(s.unsent) + s.inFlight.callCount))
}

func (s *stream[Request, Result]) runSessions(ctx context.Context) {
	for ctx.Err() == nil {
		unaryCtx, cancelUnaryCalls := context.WithCancelCause(ctx)
		keepsUnaryCalls, err := s.runSession(ctx, unaryCtx)
		for keepsUnaryCalls && sleepUntilDone(ctx, reopenDelay) {
			keepsUnaryCalls, err = s.runSession(ctx, unaryCtx)
		}
		cancelUnaryCalls(err)
		sleepUntilDone(ctx, reopenDelay)
	}
}

// runSession returns whether the unary calls in flight outlive the session, and why it has ended.
func (s *stream[Request, Result]) runSession(ctx, unaryCtx context.Context) (keepsUnaryCalls bool, _ error) {
	var cancel context.CancelCauseFunc
	var rpc grpc.ClientStream
	var state gatewayState
	var err error
	d := s.dispatcher
	credentials := d.client.transportCredentials[s.gatewayIndex]
	presented := credentials.latest.Load()
	replacement := s.replacement.Swap(nil)
	if replacement != nil {
		ctx, cancel, rpc, state = replacement.ctx, replacement.cancel, replacement.rpc, replacement.state
	} else {
		ctx, cancel = context.WithCancelCause(ctx)
		rpc, err = s.createRPC(ctx)
	}
	defer cancel(nil)
	if err == nil && replacement == nil {
		s.resetSilence(0)
		s.openingSession.Store(&session{ctx: ctx, cancel: cancel})
		if _, state, err = d.protocol.receiveMessage(rpc, nil); err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		s.openingSession.Store(nil)
	}
	if err != nil {
		err = s.describeError(credentials.handleRejection(presented, err))
		s.openErr.Store(&err)
		return s.adminCallCount.Load() > 0, err
	}
	s.openErr.Store(nil)
	s.routing.hint.Store(nil)
	s.throttle.canReport.Store(false)
	s.recordGatewayState(state)
	s.session.Store(&session{ctx: ctx, cancel: cancel, unaryCtx: unaryCtx, openTime: time.Now(), isReplacement: replacement != nil})
	s.resetSilence(0)
	s.unansweredTickCount.Store(0)
	s.unreadyTickCount.Store(0)
	s.mutex.Lock()
	s.window = sendWindow{receivedBytes: state.GetReceivedBytes(), tickTime: d.client.getTime()}
	s.isOpen.Store(true)
	s.mutex.Unlock()
	d.dispatchDelayed()

	var sender sync.WaitGroup
	sender.Go(func() { s.sendCalls(ctx, cancel, rpc, state) })
	err = s.receiveResults(rpc)
	// A gateway ends a stream with these codes only after it has answered every item that it started.
	isDrained := isCredentialError(err) || status.Code(err) == codes.Aborted
	cancel(s.describeError(err))
	sender.Wait()
	s.returnCalls(context.Cause(ctx), isDrained)
	return s.session.Load().hasLeft.Load(), context.Cause(ctx)
}

func (s *stream[Request, Result]) createRPC(ctx context.Context) (grpc.ClientStream, error) {
	d := s.dispatcher
	return d.client.connections[s.gatewayIndex].NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, d.protocol.getMethod())
}

func (s *stream[Request, Result]) resetSilence(tickCount int64) {
	s.silentTickCount.Store(tickCount)
	s.messageWaitTickCount.Store(tickCount)
	s.hasExpiredCall.Store(false)
}

func (s *stream[Request, Result]) describeError(err error) error {
	if isCredentialError(err) {
		return err
	}
	return status.Errorf(codes.Unavailable, "gateway %s: %s", s.getURL(), status.Convert(err).Message())
}

func (s *stream[Request, Result]) sendCalls(ctx context.Context, cancel context.CancelCauseFunc, rpc grpc.ClientStream, heartbeat gatewayState) {
	var batch []*call[Request, Result]
	for ctx.Err() == nil {
		if current := s.session.Load(); current.isEnding.Load() {
			if !s.hasItemsInFlight() || s.isDrainOverdue() {
				current.hasLeft.Store(ctx.Err() == nil)
				cancel(status.Errorf(codes.Unavailable, "gateway %s is not ready", s.getURL()))
			}
			s.waitForWakeup(ctx)
			continue
		}
		var message grpc.PreparedMsg
		var firstID uint64
		var lingerDelay time.Duration
		var err error
		s.encodeMutex.Lock()
		if batch, firstID, lingerDelay = s.takeBatch(batch[:0]); len(batch) > 0 {
			err = message.Encode(rpc, s.dispatcher.protocol.buildMessage(batch, firstID, s.dispatcher.client.getTime(), heartbeat, s.throttle.takeWithheldCount()))
		}
		s.encodeMutex.Unlock()
		if len(batch) == 0 {
			s.waitForWakeup(ctx)
			continue
		}
		clear(batch)
		if err == nil {
			err = rpc.SendMsg(&message)
		}
		if errors.Is(err, io.EOF) {
			return // The receiver gets the remaining results and the status.
		} else if err != nil {
			cancel(s.describeError(err))
		} else {
			time.Sleep(lingerDelay)
		}
	}
}

// takeBatch moves the next calls from unsent to inFlight, as far as the window permits, and appends them to batch.
func (s *stream[Request, Result]) takeBatch(batch []*call[Request, Result]) (_ []*call[Request, Result], firstID uint64, lingerDelay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	takenCount, byteCount, minDeadline := 0, 0, time.Duration(math.MaxInt64)
	maxBytes := min(maxBatchBytes, s.window.getFreeBytes())
	for _, c := range s.unsent {
		if len(batch) == maxBatchItemCount || byteCount >= maxBytes {
			break
		}
		if takenCount++; c.isAbandoned.Load() {
			s.dispatcher.delayCalls(c)
			continue
		}
		c.attemptCount++
		c.lastGatewayIndex = s.gatewayIndex
		byteCount, minDeadline = byteCount+c.size+minItemOverheadBytes, min(minDeadline, c.deadline)
		batch = append(batch, c)
	}
	if len(batch) > 0 {
		firstID = s.inFlight.addMessage(slices.Clone(batch), minDeadline)
		s.window.recordMessage(firstID, byteCount)
	}
	clear(s.unsent[:takenCount])
	if takenCount == len(s.unsent) {
		s.unsent = s.unsent[:0]
	} else {
		s.unsent = s.unsent[takenCount:]
	}
	if len(s.unsent) == 0 && s.inFlight.callCount >= lingerCallCount {
		lingerDelay = min(time.Duration(s.inFlight.callCount)*lingerPerCall, maxLingerDelay)
	}
	return batch, firstID, lingerDelay
}

func (s *stream[Request, Result]) receiveResults(rpc grpc.ClientStream) error {
	d := s.dispatcher
	var results []itemResult[Result]
	var calls []*call[Request, Result]
	var uploadedBytes uint64
	var late lateResults
	for {
		var state gatewayState
		var err error
		s.resetSilence(0)
		if results, state, err = d.protocol.receiveMessage(rpc, results[:0]); err != nil {
			return err
		}
		s.recordGatewayState(state)
		s.resetSilence(math.MinInt64) // Time spent in callbacks is not silence.
		addedBytes := max(state.GetReceivedBytes(), uploadedBytes) - uploadedBytes
		if s.uploadedBytes.Add(addedBytes); len(results) > 0 || addedBytes > 0 {
			s.unansweredTickCount.Store(0)
		}
		if uploadedBytes = state.GetReceivedBytes(); len(results) == 0 {
			d.client.transportCredentials[s.gatewayIndex].receivedBytes.Add(-heartbeatBytes)
		}
		calls = calls[:0]
		now, hasOnlyLateResults := d.client.getTime(), false
		s.mutex.Lock()
		for _, item := range results {
			c := s.inFlight.removeCall(item.id)
			calls, hasOnlyLateResults = append(calls, c), late.recordResult(item.id, s.inFlight.nextNumber*maxBatchItemCount, c == nil, now)
			s.window.recordResult(item.id)
		}
		if s.window.recordResponse(uploadedBytes); len(s.unsent) > 0 {
			s.wakeSender()
		}
		s.updateUnansweredCount()
		s.mutex.Unlock()
		var counts [attemptAmbiguous + 1]int
		for index, c := range calls {
			// A call is missing if its deadline has passed.
			if c != nil {
				counts[d.handleResult(c, results[index].result, time.Duration(state.GetRetryDelayMs())*time.Millisecond)]++
			}
		}
		finalCount := counts[attemptFinal]
		if finalCount > 0 {
			s.stuckTickCount.Store(0)
			s.unreadyTickCount.Store(0)
			s.finishedCount.Add(int64(finalCount))
		}
		s.routing.recordRefusals(counts[attemptOverloaded])
		s.throttle.recordResults(finalCount, counts[attemptOverloaded])
		d.budget.addTokens(finalCount)
		d.outageBudget.addTokens(finalCount * outageTokensPerFinal)
		clear(calls)
		clear(results)
		if hasOnlyLateResults && !d.protocol.isWriting() {
			s.session.Load().hasLeft.Store(true)
			return status.Error(codes.Unavailable, "its link carries only the results of expired reads")
		}
	}
}

func (s *stream[Request, Result]) hasCallsInFlight() bool {
	return s.hasItemsInFlight() || s.unaryBytes.Load() > 0
}

func (s *stream[Request, Result]) hasItemsInFlight() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.inFlight.callCount > 0
}

// countStuckTick updates and returns stuckTickCount.
func (s *stream[Request, Result]) countStuckTick() int64 {
	if !s.isUnready.Load() || !s.hasCallsInFlight() {
		s.stuckTickCount.Store(0)
		return 0
	}
	return s.stuckTickCount.Add(1)
}

// returnCalls closes the stream and hands its calls back to the dispatcher for an immediate retry.
func (s *stream[Request, Result]) returnCalls(cause error, isDrained bool) {
	s.mutex.Lock()
	s.isOpen.Store(false)
	calls := s.unsent
	for _, c := range s.inFlight.removeExpiredCalls(math.MaxInt64, (*call[Request, Result]).getDeadline) {
		c.isAmbiguous = c.isAmbiguous || !isDrained
		calls = append(calls, c)
	}
	s.unsent, s.inFlight = nil, inFlightTable[call[Request, Result]]{}
	s.mutex.Unlock()
	for _, c := range calls {
		c.lastErr = cause
		if status.Code(cause) == codes.PermissionDenied {
			c.deadline = 0
		}
	}
	s.dispatcher.delayCalls(calls...)
	s.dispatcher.dispatchDelayed()
}

// expireCalls fails the calls whose deadline has passed.
func (s *stream[Request, Result]) expireCalls() {
	for _, c := range s.removeExpiredCalls(s.dispatcher.client.getTime()) {
		s.hasExpiredCall.Store(true)
		c.lastErr = errNoResponse
		s.dispatcher.failCall(c)
	}
}

func (s *stream[Request, Result]) removeExpiredCalls(now time.Duration) (expired []*call[Request, Result]) {
	s.encodeMutex.Lock()
	defer s.encodeMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	expired = s.inFlight.removeExpiredCalls(now, (*call[Request, Result]).getDeadline)
	for _, c := range expired {
		c.isAmbiguous = true
	}
	if now < s.minDeadline {
		return expired
	}
	s.minDeadline = math.MaxInt64
	s.unsent = slices.DeleteFunc(s.unsent, func(c *call[Request, Result]) bool {
		if now < c.deadline {
			s.minDeadline = min(s.minDeadline, c.deadline)
			return false
		}
		expired = append(expired, c)
		return true
	})
	return expired
}
