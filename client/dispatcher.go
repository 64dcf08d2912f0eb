package client

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

const (
	// maxItemBytes exceeds every valid transfer and read. A larger item fails in the client, because
	// an oversized message would end the stream that it shares with other calls.
	maxItemBytes = 1 << 20
	// A gateway refuses a message above maxRequestBytes with the status of an overload, which would be retried.
	maxRequestBytes = 32 << 20
	// runLength consecutive calls go to one stream, so that batches do not thin out as gateways are added.
	runLength = 64
	// One of unskippedRotationPeriod rotations skips no stream, so that a gateway that fails quickly cannot attract all calls.
	unskippedRotationPeriod = 4
	// maxDeadlineMargin limits subtractMargin.
	maxDeadlineMargin = 100 * time.Millisecond
	// maxTimeout keeps a deadline from overflowing.
	maxTimeout = math.MaxInt64 / 2
)

var (
	errClosed     = status.Error(codes.Canceled, "the client is closed")
	errNoResponse = status.Error(codes.DeadlineExceeded, "no gateway answered before the deadline")
)

// streamProtocol describes one streaming call of the API.
type streamProtocol[Request, Result any] interface {
	getMethod() string
	// isWriting reports whether an item without a result may have had an effect.
	isWriting() bool
	// getMaxPreferringCallCount returns the calls per tick that one gateway keeps up with, or 0 if none is to be preferred.
	getMaxPreferringCallCount() int64
	getSize(request Request) int
	// buildMessage returns the request message for calls, whose item IDs count up from firstID. heartbeat is the stream's first message.
	buildMessage(calls []*call[Request, Result], firstID uint64, now time.Duration, heartbeat gatewayState, withheldCount uint32) any
	// receiveMessage appends the results of the stream's next message.
	receiveMessage(stream grpc.ClientStream, results []itemResult[Result]) (_ []itemResult[Result], _ gatewayState, err error)
	// classifyResult takes whether an earlier attempt of the call may have had an effect.
	classifyResult(result Result, isAmbiguous bool) attemptStatus
	// buildFailure returns the result of a call that ends without a final result from a gateway.
	buildFailure(failed *call[Request, Result]) Result
}

// gatewayState is what each message of a stream says about its gateway.
type gatewayState interface {
	GetIsGatewayUnready() bool
	GetGatewayRank() uint32
	GetReceivedBytes() uint64
	GetRetryDelayMs() uint32
	GetRoutingHint() *kaldenv1.RoutingHint
}

type itemResult[Result any] struct {
	id     uint64
	result Result
}

// call is one transfer or read. It has one owner at a time: a stream, or the dispatcher.
type call[Request, Result any] struct {
	request      Request
	callback     func(Result)
	size         int
	timeout      time.Duration
	deadline     time.Duration
	attemptCount int
	// lastGatewayIndex is valid if attemptCount is positive.
	lastGatewayIndex int
	// The latest failure is lastErr if that is set, otherwise lastResult.
	lastErr    error
	lastResult Result
	lastStatus attemptStatus
	// isAmbiguous is set once any attempt may have had an effect.
	isAmbiguous bool
	// isAbandoned is set by a blocking caller whose context has ended.
	isAbandoned atomic.Bool
}

func (c *call[Request, Result]) getDeadline() time.Duration { return c.deadline }

// getTimeoutMilliseconds returns the timeout_ms of an attempt that is sent at now.
func (c *call[Request, Result]) getTimeoutMilliseconds(now time.Duration) uint32 {
	return uint32(min(max((c.deadline-now).Milliseconds(), 1), 1<<31))
}

// dispatcher assigns calls to streams and retries them.
type dispatcher[Request, Result any] struct {
	client         *Client
	protocol       streamProtocol[Request, Result]
	streams        []*stream[Request, Result]
	callNumber     atomic.Uint64
	pendingCount   atomic.Int64
	silenceTimeout time.Duration
	// lowestRank is that of the ready streams at the latest tick that had one.
	lowestRank atomic.Uint32
	// preferredStream, unless nil, takes the new calls of this tick, which tickCallCount counts.
	preferredStream        atomic.Pointer[stream[Request, Result]]
	tickCallCount          atomic.Int64
	maxPreferringCallCount int64
	// routes has the streams that take the new calls of their hints during this tick. It is nil if there are none.
	routes atomic.Pointer[[]route[Request, Result]]
	// pendingLimitErr refuses a call while pendingCount is MaxPendingCalls.
	pendingLimitErr error
	// budget limits the retries after attemptOverloaded, and outageBudget delays those after attemptUnavailable.
	budget, outageBudget retryBudget
	// awaitingBudget holds, by deadline, the due retries that outageBudget delays. It belongs to runTimers.
	awaitingBudget callSchedule[call[Request, Result]]

	mutex sync.Mutex
	// backoff holds calls by the time of their next attempt. delayed calls wait for an open stream.
	backoff  callSchedule[call[Request, Result]]
	delayed  []*call[Request, Result]
	isClosed bool
}

func startDispatcher[Request, Result any](ctx context.Context, c *Client, protocol streamProtocol[Request, Result], defaultSilenceTimeout time.Duration) *dispatcher[Request, Result] {
	d := &dispatcher[Request, Result]{client: c, protocol: protocol, silenceTimeout: cmp.Or(c.options.SilenceTimeout, defaultSilenceTimeout)}
	d.backoff, d.awaitingBudget = callSchedule[call[Request, Result]]{}, callSchedule[call[Request, Result]]{}
	d.pendingLimitErr = status.Errorf(codes.ResourceExhausted, "the client has MaxPendingCalls=%d unfinished calls", c.options.MaxPendingCalls)
	d.maxPreferringCallCount = protocol.getMaxPreferringCallCount()
	d.callNumber.Store(uint64(rand.Uint32()))
	for range c.options.StreamsPerGateway {
		for gatewayIndex := range c.connections {
			d.streams = append(d.streams, newStream(d, gatewayIndex))
		}
	}
	for _, s := range d.streams {
		c.goroutines.Go(func() { s.runSessions(ctx) })
	}
	c.goroutines.Go(func() { d.runTimers(ctx) })
	return d
}

// admitCall counts a new call as pending and returns its stream, which is nil if none is open. The
// caller must then pass the call to startCall. A refusal allocates and retains nothing: refusals that
// waited for a goroutine of the client would have no bound.
func (d *dispatcher[Request, Result]) admitCall(request any) (*stream[Request, Result], error) {
	s := d.selectStreamForNewCall(request)
	if s != nil && !s.throttle.admitCall() {
		preferred := s
		if s = d.selectStream(s.gatewayIndex, true); s != nil && !s.throttle.admitCall() {
			preferred.throttle.withheldCount.Add(1)
			return nil, errThrottled
		}
	}
	if s == nil && d.hasClosed() {
		return nil, errClosed
	}
	if !addWithinLimit(&d.pendingCount, 1, int64(d.client.options.MaxPendingCalls)) {
		return nil, d.pendingLimitErr
	}
	return s, nil
}

// startCall starts a call for which admitCall has returned s. It neither blocks nor runs the callback.
func (d *dispatcher[Request, Result]) startCall(s *stream[Request, Result], request Request, timeout time.Duration, callback func(Result)) *call[Request, Result] {
	c := &call[Request, Result]{request: request, callback: callback, size: d.protocol.getSize(request), timeout: timeout, deadline: d.client.getTime() + subtractMargin(min(timeout, maxTimeout))}
	if c.size > maxItemBytes {
		c.deadline, c.lastErr = 0, status.Errorf(codes.InvalidArgument, "the request has %d bytes; the limit is %d", c.size, maxItemBytes)
	} else if s != nil && s.enqueueCall(c) {
		return c
	}
	d.delayCalls(c)
	return c
}

// submitCall is admitCall and startCall. After an error, callback is not called.
func (d *dispatcher[Request, Result]) submitCall(request Request, timeout time.Duration, callback func(Result)) (*call[Request, Result], error) {
	s, err := d.admitCall(request)
	if err != nil {
		return nil, err
	}
	return d.startCall(s, request, timeout, callback), nil
}

// awaitCall is the blocking form of submitCall. It returns false if ctx ends first; the call is then not retried.
func (d *dispatcher[Request, Result]) awaitCall(ctx context.Context, request Request) (result Result, isFinished bool) {
	results := make(chan Result, 1)
	c, err := d.submitCall(request, d.client.getTimeout(ctx), func(result Result) { results <- result })
	if err != nil {
		return d.protocol.buildFailure(&call[Request, Result]{request: request, lastErr: err}), true
	}
	select {
	case result = <-results:
		return result, true
	case <-ctx.Done():
		c.isAbandoned.Store(true)
		return result, false
	}
}

// getTimeout returns the timeout of a call under ctx.
func (c *Client) getTimeout(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return time.Until(deadline)
	}
	return c.options.Timeout
}

// subtractMargin shortens a timeout, so that the call's own result reaches the caller within it even
// if a tick is late.
func subtractMargin(timeout time.Duration) time.Duration {
	return timeout - min(timeout/8, max(timeout/50, 2*tickInterval), maxDeadlineMargin)
}

// selectStream returns an open stream, or nil. It prefers a ready gateway, then another than avoidedGatewayIndex,
// and then a low rank. If the avoided one is overloaded, it prefers even an unready one to it.
func (d *dispatcher[Request, Result]) selectStream(avoidedGatewayIndex int, isOverloaded bool) *stream[Request, Result] {
	for range d.streams {
		number := d.callNumber.Add(1)
		s := d.streams[number/runLength%uint64(len(d.streams))]
		if s.takesNewCalls() && s.gatewayIndex != avoidedGatewayIndex && (avoidedGatewayIndex >= 0 || !d.shouldSkipRun(s, number)) {
			return s
		}
		// Skipping the rest of the run spreads a dead gateway's share over all the others.
		d.callNumber.CompareAndSwap(number, number+runLength-1-number%runLength)
	}
	// Concurrent callers can make the loop above miss a stream.
	var fallback *stream[Request, Result]
	bestScore, offset := -1, int(rand.Int32N(math.MaxInt16))
	for index := range d.streams {
		s, score := d.streams[(offset+index)%len(d.streams)], 0
		if !s.isUnready.Load() {
			score += 2
		}
		if s.gatewayIndex != avoidedGatewayIndex {
			if score++; isOverloaded {
				score += 2
			}
		}
		if s.isOpen.Load() && (score > bestScore || score == bestScore && s.rank.Load() < fallback.rank.Load()) {
			fallback, bestScore = s, score
		}
	}
	if fallback != nil && fallback.isUnready.Load() && d.isOpeningFirstStreams() {
		return nil
	}
	return fallback
}

// maxFirstOpenDelay is how long a new client's calls wait for a ready gateway while one that is not ready has answered.
const maxFirstOpenDelay = time.Second

func (d *dispatcher[Request, Result]) isOpeningFirstStreams() bool {
	return d.client.getTime() < min(maxFirstOpenDelay, d.client.options.Timeout/2) &&
		slices.ContainsFunc(d.streams, func(s *stream[Request, Result]) bool { return !s.isOpen.Load() && s.openErr.Load() == nil })
}

// shouldSkipRun reports whether the call with number starts a run of s, and s has clearly more unanswered calls than
// the mean ready stream. A slower gateway then gets fewer calls, instead of a queue that sets the p99 of all.
func (d *dispatcher[Request, Result]) shouldSkipRun(s *stream[Request, Result], number uint64) bool {
	if number%runLength != 0 || number/runLength/uint64(len(d.streams))%unskippedRotationPeriod == 0 {
		return false
	}
	var readyCount, totalCount int64
	for _, other := range d.streams {
		if other.takesNewCalls() {
			readyCount, totalCount = readyCount+1, totalCount+other.unansweredCount.Load()
		}
	}
	return (s.unansweredCount.Load()-runLength)*readyCount > totalCount
}

func (d *dispatcher[Request, Result]) assignStream(c *call[Request, Result]) bool {
	avoidedGatewayIndex := -1
	if c.attemptCount > 0 {
		avoidedGatewayIndex = c.lastGatewayIndex
	}
	s := d.selectStream(avoidedGatewayIndex, c.lastStatus == attemptOverloaded)
	return s != nil && s.enqueueCall(c)
}

func (d *dispatcher[Request, Result]) delayCalls(calls ...*call[Request, Result]) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isClosed {
		d.delayed = append(d.delayed, calls...)
		return
	}
	for _, c := range calls {
		c.lastErr = errClosed
		go d.failCall(c)
	}
}

func (d *dispatcher[Request, Result]) finishCall(c *call[Request, Result], result Result) {
	d.pendingCount.Add(-1)
	c.callback(result)
}

func (d *dispatcher[Request, Result]) failCall(c *call[Request, Result]) {
	d.finishCall(c, d.protocol.buildFailure(c))
}

// handleResult finishes or retries c, and returns the status of result. overloadDelay is the gateway's retry_delay_ms.
func (d *dispatcher[Request, Result]) handleResult(c *call[Request, Result], result Result, overloadDelay time.Duration) attemptStatus {
	attempt := d.protocol.classifyResult(result, c.isAmbiguous)
	if attempt == attemptFinal {
		d.finishCall(c, result)
		return attempt
	}
	c.lastResult, c.lastStatus, c.lastErr = result, attempt, nil
	c.isAmbiguous = c.isAmbiguous || attempt == attemptAmbiguous
	// An ambiguous call is retried regardless of the budget: its caller has no answer to act on.
	if d.client.options.canAttemptAgain(c.attemptCount) && (attempt != attemptOverloaded || c.isAmbiguous || d.budget.acquireRetry()) {
		delay := getRetryDelay(c.attemptCount)
		if attempt == attemptOverloaded && overloadDelay > 0 {
			delay = max(delay, addJitter(2*overloadDelay))
		}
		d.scheduleRetry(c, delay)
	} else {
		d.failCall(c)
	}
	return attempt
}

// dispatchDelayed sends the delayed calls, and fails those that cannot be sent any more.
func (d *dispatcher[Request, Result]) dispatchDelayed() {
	d.mutex.Lock()
	calls := d.delayed
	d.delayed = nil
	d.mutex.Unlock()
	if len(calls) == 0 {
		return
	}
	now := d.client.getTime()
	connectionErr := d.getConnectionError()
	d.delayCalls(slices.DeleteFunc(calls, func(c *call[Request, Result]) bool {
		if connectionErr != nil && c.attemptCount == 0 && c.deadline != 0 {
			c.lastErr = connectionErr
		}
		if now >= c.deadline || c.isAbandoned.Load() || !d.client.options.canAttemptAgain(c.attemptCount) || isCredentialError(connectionErr) {
			d.failCall(c)
			return true
		}
		return connectionErr == nil && d.assignStream(c)
	})...)
}

// getConnectionError returns nil if a stream is open, and otherwise the reason why none is. It
// returns a credential error only when every gateway has been tried.
func (d *dispatcher[Request, Result]) getConnectionError() error {
	var connectionErr error
	isConnecting := false
	for _, s := range d.streams {
		if s.isOpen.Load() {
			return nil
		}
		if err := s.openErr.Load(); err == nil {
			isConnecting = true
		} else if !isCredentialError(connectionErr) {
			connectionErr = *err
		}
	}
	if isConnecting && (connectionErr == nil || isCredentialError(connectionErr)) {
		return errNoResponse
	}
	return connectionErr
}

func isCredentialError(err error) bool {
	if err == nil {
		return false
	}
	code := status.Code(err)
	return code == codes.Unauthenticated || code == codes.PermissionDenied
}

func (d *dispatcher[Request, Result]) runTimers(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		d.updateLowestRank()
		if d.maxPreferringCallCount > 0 {
			d.updatePreferredStream(d.client.getTime())
			d.updateRoutes()
		}
		d.detectSilence()
		for _, s := range d.streams {
			s.throttle.handleTick()
			s.expireCalls()
			s.updateWindow()
			s.leaveUnreadyGateway()
			s.endHungSession()
			s.startReplacement()
		}
		d.releaseRetries()
		d.dispatchDelayed()
	}
}

// detectSilence ends each stream whose calls can move to a better gateway: a silent, stalled or congested one, and an unready one that
// finishes none of them. It counts ticks instead of elapsed time, so a client that was itself paused does not suspect its gateways.
func (d *dispatcher[Request, Result]) detectSilence() {
	tickLimit := int64(d.silenceTimeout / tickInterval)
	for _, s := range d.streams {
		s.observeProgress()
		isSilent := s.isOpen.Load() && s.silentTickCount.Add(1) > tickLimit
		isStuck, isStalled := s.countStuckTick() > tickLimit, s.detectStall(tickLimit)
		isUploadLate := s.detectLateUpload()
		if !isSilent && !isStuck && !isStalled && !isUploadLate || !slices.ContainsFunc(d.streams, func(other *stream[Request, Result]) bool {
			return other.gatewayIndex != s.gatewayIndex && other.isOpen.Load() && other.silentTickCount.Load() <= tickLimit/2 && (isSilent || isStalled || !other.isUnready.Load())
		}) {
			continue
		}
		problem := "sent nothing"
		if isUploadLate {
			problem = "receives its calls too slowly, and answered no probe"
		} else if isStalled {
			problem = "answered no probe, and finished no call"
		} else if !isSilent {
			problem = "is not ready, and finished no call"
		}
		if isSilent || isStalled {
			s.recordSilence()
		}
		s.session.Load().cancel(status.Errorf(codes.Unavailable, "gateway %s %s for SilenceTimeout=%s", s.getURL(), problem, d.silenceTimeout))
	}
}

// failRemainingCalls fails the remaining calls. The dispatcher's goroutines have returned.
func (d *dispatcher[Request, Result]) failRemainingCalls() {
	d.mutex.Lock()
	calls := slices.Concat(d.delayed, d.backoff.takeDueCalls(math.MaxInt64), d.awaitingBudget.takeDueCalls(math.MaxInt64))
	d.delayed, d.isClosed = nil, true
	d.mutex.Unlock()
	for _, c := range calls {
		c.lastErr = errClosed
		d.failCall(c)
	}
}

func (d *dispatcher[Request, Result]) hasClosed() bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.isClosed
}
