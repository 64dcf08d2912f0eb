package txn

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/mvcc/mvcctest"
	"github.com/kalden/kalden/internal/kv/oracle"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/replication/storage"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const (
	testGuard      = "EUR"
	callTimeout    = 5 * time.Second
	resendInterval = 40 * time.Millisecond
)

// message describes an operation, or its result, to a cluster's route function.
type message struct {
	sender   *testSender
	key      []byte
	isResult bool
	// sent is the operation itself. A *secondary or an *attempt shows the step that it is in.
	sent protocol.Operation
}

// cluster runs real coordinators, a real resolver and real state machines on a simulated clock,
// with a model of the router, the oracle and Raft.
type cluster struct {
	*mvcctest.Store
	t     *testing.T
	world *simworld.World
	// follower applies the same writes with no cache, and is saved only by splits.
	follower *mvcctest.Store
	// route returns the delays after which copies of a message arrive.
	route         func(message) []time.Duration
	isUnavailable func(key []byte) bool
	// drawReplicationDelay returns the longest time for which a prewrite stays queued.
	drawReplicationDelay func() time.Duration
	senders              []*testSender
	resolver             *Resolver
	lastTimestamp        uint64
	tailCount            int
	// commits is the commit table of the oracle, by hash of account.
	commits     map[uint32]oracle.Watch
	oracleFloor uint64
}

func newCluster(t *testing.T, seed uint64, tailCount int) *cluster {
	c := &cluster{
		Store: mvcctest.NewStore(t, 1<<20), follower: mvcctest.NewStore(t, 0), t: t, world: simworld.New(seed),
		isUnavailable: func([]byte) bool { return false }, tailCount: tailCount, commits: map[uint32]oracle.Watch{},
	}
	t.Cleanup(c.world.Close)
	c.route, c.GetTime = c.routeReliably, c.world.Now
	c.drawReplicationDelay = func() time.Duration { return c.world.DrawDuration(200*time.Microsecond, time.Millisecond) }
	node := c.newSender()
	c.resolver = StartResolver(node.process, node, c, protocol.Timing{})
	return c
}

func (c *cluster) routeReliably(message) []time.Duration {
	return []time.Duration{c.world.DrawDuration(100*time.Microsecond, 500*time.Microsecond)}
}

// holdMessages drops the messages that match until the returned function is called. Their senders
// keep resending them.
func (c *cluster) holdMessages(matches func(message) bool) (release func()) {
	isHeld, previous := true, c.route
	c.route = func(sent message) []time.Duration {
		if isHeld && matches(sent) {
			return nil
		}
		return previous(sent)
	}
	return func() { isHeld = false }
}

// SetBusyHandler polls, because the store of this cluster has no steps.
func (c *cluster) SetBusyHandler(handler func()) {
	eventloop.Repeat(c.senders[0].process, 5*time.Millisecond, func() {
		c.VisitBusyLeaders(func(multiraft.StateMachine) { handler() })
	})
}

func (c *cluster) IsOwnerAlive(owner protocol.OwnerID) bool {
	return c.senders[owner].process.IsAlive() && !c.senders[owner].isSuspected
}

func (c *cluster) splitRange(key []byte) []byte {
	aligned := c.Split(key)
	require.Equal(c.t, aligned, c.follower.Split(key))
	return aligned
}

func (c *cluster) getLockCount() (count int) {
	c.VisitBusyLeaders(func(machine multiraft.StateMachine) { count += machine.(*mvcc.Machine).GetLockStatus(0).Count })
	return count
}

func (c *cluster) waitUntil(condition func() bool) {
	c.t.Helper()
	require.True(c.t, c.world.RunUntil(time.Minute, condition), "the condition did not hold within a simulated minute")
}

func (c *cluster) requireEqualReplicas() {
	columns := []storage.Column{storage.ColumnData, storage.ColumnOdd, storage.ColumnRetained, storage.ColumnLock}
	require.Equal(c.t, c.follower.Dump(columns...), c.Dump(columns...))
}

// testSender implements protocol.Sender and Oracle for one process.
type testSender struct {
	cluster *cluster
	process *simworld.Process
	owner   protocol.OwnerID
	// isSuspected makes the resolver treat the process as dead although it runs.
	isSuspected bool
}

func (c *cluster) newSender() *testSender {
	sender := &testSender{cluster: c, process: c.world.NewProcess(fmt.Sprint(len(c.senders))), owner: protocol.OwnerID(len(c.senders))}
	c.senders = append(c.senders, sender)
	return sender
}

// exchangeMessage repeats execute across the network until one of its results arrives or until deadline.
func (s *testSender) exchangeMessage(sent message, deadline time.Duration, execute func(respond func(deliver func())), expire func()) {
	c, isDone := s.cluster, false
	completeOnce := func(deliver func()) {
		if !isDone {
			isDone = true
			deliver()
		}
	}
	var transmit func()
	transmit = func() {
		if isDone {
			return
		}
		for _, delay := range c.route(sent) {
			c.world.After(delay, func() {
				execute(func(deliver func()) {
					for _, delay := range c.route(message{sender: s, key: sent.key, isResult: true, sent: sent.sent}) {
						s.process.After(delay, func() { completeOnce(deliver) })
					}
				})
			})
		}
		s.process.After(resendInterval, transmit)
	}
	transmit()
	s.process.After(max(0, deadline-s.process.Now()), func() { completeOnce(expire) })
}

func (s *testSender) Send(kind protocol.Kind, deadline time.Duration, operation protocol.Operation) {
	c, key, payload := s.cluster, bytes.Clone(operation.GetKey()), operation.AppendTo(nil)
	if kind&^protocol.KindBackground == protocol.KindReplicaRead {
		if kind = protocol.KindRead; c.isUnavailable(key) {
			s.process.Post(func() { operation.Complete(nil, protocol.ErrNoReplica) })
			return
		}
	}
	s.exchangeMessage(message{sender: s, key: key, sent: operation}, deadline, func(respond func(func())) {
		handleResult := func(result []byte) {
			if result != nil {
				respond(func() {
					require.Equal(c.t, payload, operation.AppendTo(nil), "an operation changed before its completion")
					operation.Complete(result, nil)
				})
			}
		}
		if kind&^protocol.KindBackground == protocol.KindRead {
			c.Read(key, payload, handleResult)
			return
		}
		_, apply := c.Enqueue(key, payload, func(result []byte, _ protocol.QueuePosition) {
			require.Equal(c.t, result, c.follower.Apply(key, payload), "replicas disagree on operation %x", payload)
			handleResult(result)
		})
		if (message{sent: operation}).isResolution() {
			c.world.After(c.drawReplicationDelay(), apply)
		} else {
			apply()
		}
	}, func() { operation.Complete(nil, protocol.ErrDeadlineExceeded) })
}

// SendQueued applies each copy after cluster.drawReplicationDelay. An acknowledgement travels like a result.
func (s *testSender) SendQueued(deadline time.Duration, _ uint64, operation protocol.QueuedOperation) {
	c, key, payload, isDone := s.cluster, bytes.Clone(operation.GetKey()), operation.AppendTo(nil), false
	s.exchangeMessage(message{sender: s, key: key, sent: operation}, deadline, func(respond func(func())) {
		acknowledged, apply := c.Enqueue(key, payload, func(result []byte, position protocol.QueuePosition) {
			require.Equal(c.t, result, c.follower.Apply(key, payload), "replicas disagree on operation %x", payload)
			respond(func() {
				require.Equal(c.t, payload, operation.AppendTo(nil), "an operation changed before its completion")
				isDone = true
				operation.CompleteQueued(result, position)
			})
		})
		c.world.After(c.drawReplicationDelay(), apply)
		for _, delay := range c.route(message{sender: s, key: key, isResult: true, sent: operation}) {
			s.process.After(delay, func() {
				if !isDone {
					operation.HandleQueued(acknowledged)
				}
			})
		}
	}, func() {
		isDone = true
		operation.Complete(nil, protocol.ErrDeadlineExceeded)
	})
}

func (s *testSender) SendLazily(deadline time.Duration, operation protocol.Operation) {
	s.Send(protocol.KindWrite, deadline, operation)
}

func (s *testSender) IsUnavailable(key []byte) bool { return s.cluster.isUnavailable(key) }
func (s *testSender) GetOwner() protocol.OwnerID    { return s.owner }

// gateway is a Client with its process.
type gateway struct {
	*Client
	*testSender
}

func (c *cluster) newGateway() *gateway {
	sender := c.newSender()
	return &gateway{testSender: sender, Client: NewClient(Options{
		Loop: sender.process, Sender: sender, Oracle: testOracle{sender}, TailCount: c.tailCount,
	})}
}

func (g *gateway) getDeadline() time.Duration { return g.process.Now() + callTimeout }

// testCall is a Handler whose evidence names the request, the body and the attempt.
type testCall struct {
	Transaction
	t        *testing.T
	result   Result
	onFinish func()
}

func newCall(requestKey string, put *Put, adds ...Add) *testCall {
	created := &testCall{Transaction: Transaction{Fingerprint: fmt.Append(nil, put, adds), Adds: adds, Put: put}}
	copy(created.Digest[:], requestKey)
	return created
}

func newTransfer(requestKey, debitID, creditID string, amount int64) *testCall {
	return newCall(requestKey, nil, Add{AccountID: debitID, Guard: testGuard, Amount: -amount}, Add{AccountID: creditID, Guard: testGuard, Amount: amount})
}

func newOpening(accountID string, minimum int64) *testCall {
	return newCall("open "+accountID, &Put{accountID, testGuard, minimum})
}

func (c *testCall) AppendEvidence(buffer []byte, startTimestamp uint64) []byte {
	return fmt.Appendf(buffer, "%x %s %d", c.Digest, c.Fingerprint, startTimestamp)
}

func (c *testCall) Finish(result Result) {
	require.False(c.t, c.hasResult(), "Finish was called twice")
	if c.result = result; c.onFinish != nil {
		c.onFinish()
	}
}

func (c *testCall) hasResult() bool { return c.result.Outcome != 0 }

func (g *gateway) startCall(started *testCall) *testCall {
	started.t, started.Handler = g.cluster.t, started
	if started.Deadline == 0 {
		started.Deadline = g.getDeadline()
	}
	g.process.Post(func() { g.Execute(&started.Transaction) })
	return started
}

func (c *cluster) requireOutcome(expected Outcome, started *testCall) Result {
	c.t.Helper()
	c.waitUntil(started.hasResult)
	require.Equal(c.t, expected, started.result.Outcome, "result=%+v", started.result)
	return started.result
}

func (g *gateway) runCall(expected Outcome, started *testCall) Result {
	g.cluster.t.Helper()
	return g.cluster.requireOutcome(expected, g.startCall(started))
}

// awaitCall runs the world until a call of the Client has completed.
func awaitCall[A, T any](g *gateway, method func(A, time.Duration, func(T, error)), argument A) (value T, err error) {
	isDone := false
	g.process.Post(func() {
		method(argument, g.getDeadline(), func(result T, resultErr error) {
			require.False(g.cluster.t, isDone, "the callback was called twice")
			value, err, isDone = result, resultErr, true
		})
	})
	g.cluster.waitUntil(func() bool { return isDone })
	return value, err
}

func requireCall[A, T any](g *gateway, method func(A, time.Duration, func(T, error)), argument A) T {
	g.cluster.t.Helper()
	value, err := awaitCall(g, method, argument)
	require.NoError(g.cluster.t, err)
	return value
}

func (g *gateway) readAccountsAt(timestamp uint64) func([]string, time.Duration, func(Snapshot, error)) {
	return func(accountIDs []string, deadline time.Duration, done func(Snapshot, error)) {
		g.ReadAccounts(accountIDs, timestamp, deadline, done)
	}
}

// requireBalances checks the balances of accounts "a", "b" and "c".
func (g *gateway) requireBalances(expected ...int64) {
	g.cluster.t.Helper()
	var balances []int64
	for _, account := range requireCall(g, g.readAccountsAt(0), []string{"a", "b", "c"}).Accounts {
		balances = append(balances, account.Balance)
	}
	require.Equal(g.cluster.t, expected, balances)
}

// newFundedCluster opens "mint" without a minimum and "a", "b" and "c", and moves 100 to "a".
func newFundedCluster(t *testing.T) (*cluster, *gateway) {
	c := newCluster(t, 1, 1)
	g := c.newGateway()
	g.runCall(OutcomeCommitted, newOpening("mint", math.MinInt64))
	for _, accountID := range []string{"a", "b", "c"} {
		g.runCall(OutcomeCommitted, newOpening(accountID, 0))
	}
	g.runCall(OutcomeCommitted, newTransfer("fund", "mint", "a", 100))
	c.world.RunFor(10 * time.Millisecond)
	require.Zero(t, c.getLockCount())
	return c, g
}

func (m message) isResolution() bool {
	row, ok := m.sent.(*secondary)
	return ok && row.state == secondaryResolving
}

func (m message) isPrimaryCommit() bool {
	primary, ok := m.sent.(*attempt)
	return ok && primary.state == stateCommitting
}

func (m message) isForAccount(accountID string) bool {
	return bytes.Equal(m.key, buildAccountKey(accountID))
}
func (m message) isForTable(table keyspace.Table) bool { return keyspace.GetTable(m.key) == table }

func buildAccountKey(accountID string) []byte { return keyspace.AppendAccountKey(nil, accountID) }
