package txn

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/replication/storage"
)

var seedCount = flag.Uint64("seeds", 60, "number of seeds of TestRandomExecutionsMatchModel")

const stepCount = 400

// accountIDs ends with an account that is never opened. Those before it open during the run.
var accountIDs = []string{"mint", "a", "b", "c", "late", "missing"}

// execution is one seeded run. Its checks are deferred until the final outcomes give the model.
type execution struct {
	*cluster
	random   *rand.Rand
	gateways []*gateway
	calls    []*testCall
	// callBounds holds the newest timestamp of the oracle at the start and at the end of each call.
	callBounds map[*testCall][2]uint64
	checks     []func(*model, map[Digest]RequestRow)
}

func TestRandomExecutionsMatchModel(t *testing.T) { runRandomExecutions(t, func(*execution) {}) }

func runRandomExecutions(t *testing.T, afterStep func(*execution)) {
	outcomeCounts := map[Outcome]int{}
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			e := &execution{cluster: newCluster(t, seed, 1+int(seed%2)), callBounds: map[*testCall][2]uint64{}}
			e.random = e.world.GetRandom()
			e.gateways = []*gateway{e.newGateway(), e.newGateway(), e.newGateway()}
			for _, accountID := range accountIDs[1:4] {
				e.startCall(e.gateways[0], newOpening(accountID, 0))
			}
			e.startCall(e.gateways[0], newOpening("mint", math.MinInt64))
			e.enableFaults(float64(seed%5) * 0.03)
			// Two archivers stand for a leader and its predecessor.
			for range seed % 4 % 3 {
				e.startArchiver(archive.Settings{
					PeriodBytes: drawElement(e, []uint64{1, 500}), PurgeDelay: drawElement(e, []time.Duration{1, 20 * time.Millisecond}),
					CheckInterval: 10 * time.Millisecond, PageRowCount: drawElement(e, []int{3, 100}),
				})
			}
			for range stepCount {
				e.takeStep()
				afterStep(e)
				e.world.RunFor(e.world.DrawDuration(0, time.Duration(1+seed%3*6)*time.Millisecond))
			}
			e.verifyHistory()
			for _, finished := range e.calls {
				outcomeCounts[finished.result.Outcome]++
			}
		})
	}
	t.Logf("calls by outcome (0 is a crashed gateway): %v", outcomeCounts)
}

// enableFaults loses, duplicates and delays messages, each with probability.
func (e *execution) enableFaults(probability float64) {
	e.drawReplicationDelay = func() time.Duration { return e.world.DrawDuration(0, 20*time.Millisecond) >> e.random.IntN(6) }
	e.route = func(sent message) []time.Duration {
		delays := e.routeReliably(sent)
		switch draw := e.random.Float64(); {
		case draw < probability:
			return nil
		case draw < 2*probability:
			return append(delays, e.world.DrawDuration(0, 300*time.Millisecond))
		case draw < 3*probability:
			delays[0] = e.world.DrawDuration(0, 20*time.Millisecond)
		}
		return delays
	}
}

func drawElement[T any](e *execution, values []T) T { return values[e.random.IntN(len(values))] }

func (e *execution) drawPastTimestamp() uint64 {
	if e.random.IntN(2) == 0 {
		return max(1, e.lastTimestamp-min(e.lastTimestamp, e.random.Uint64N(10)))
	}
	return 1 + e.random.Uint64N(e.lastTimestamp+1)
}

func (e *execution) drawKey() []byte {
	if e.random.IntN(4) == 0 {
		return keyspace.AppendArchiveKey(nil, e.drawHotKey())
	}
	return e.drawHotKey()
}

// drawCall returns one of the latest recentCount calls or, as often, any call, whose outcome may be archived.
func (e *execution) drawCall(recentCount int) *testCall {
	return e.calls[max(0, len(e.calls)-1-e.random.IntN(drawElement(e, []int{recentCount, len(e.calls)})))]
}

func (e *execution) drawHotKey() []byte {
	switch e.random.IntN(5) {
	case 0:
		return keyspace.AppendRequestKey(nil, drawElement(e, e.calls).Digest)
	case 1:
		return keyspace.AppendEvidenceKey(nil, byte(e.random.IntN(e.tailCount)), e.drawPastTimestamp())
	default:
		key := keyspace.AppendDescending(buildAccountKey(drawElement(e, accountIDs)), e.drawPastTimestamp())
		return key[:drawElement(e, []int{len(key), len(key), len(key), 1 + e.random.IntN(len(key))})]
	}
}

func (e *execution) takeStep() {
	index := e.random.IntN(len(e.gateways))
	g := e.gateways[index]
	switch choice := e.random.IntN(100); {
	case choice < 45:
		e.startCall(g, e.drawTransfer(fmt.Sprint(e.random.Uint32())))
	case choice < 55:
		previous := e.drawCall(5)
		e.startCall(g, newCall(string(previous.Digest[:]), previous.Put, previous.Adds...))
	case choice < 57:
		e.startCall(g, e.drawTransfer(string(e.calls[len(e.calls)-1].Digest[:])))
	case choice < 58:
		e.startCall(g, newCall(fmt.Sprint(e.random.Uint32()), &Put{"late", testGuard, 0}))
	case choice < 61:
		e.stallGateway(g)
	case choice < 62:
		e.changeOracleLeader()
	case choice < 90:
		read := drawElement(e, []func(*eventloop.Task, *gateway){
			e.readSnapshot, e.readSnapshot, e.readStatement, e.readStatement, e.readRequest, e.scanEvidence, e.scanAccountsAndEntries, e.scanRequests,
		})
		g.process.Post(func() { eventloop.Spawn(g.process, func(task *eventloop.Task) { read(task, g) }) })
	case choice < 92:
		g.process.Kill(true)
		e.gateways[index] = e.newGateway()
	case choice < 95:
		e.splitRange(e.drawKey())
	case choice < 97:
		e.Reopen(e.drawKey())
	case choice < 99:
		e.GetMachine(e.drawKey()).Save()
	case e.random.IntN(2) == 0:
		e.Flush()
	default:
		e.requireEqualReplicas()
	}
}

// stallGateway cuts g off from one table for a while, during which it may be suspected.
func (e *execution) stallGateway(g *gateway) {
	table := drawElement(e, []keyspace.Table{keyspace.TableRequest, keyspace.TableEvidence, keyspace.TableAccount, keyspace.TableOracle})
	release := e.holdMessages(func(sent message) bool { return sent.sender == g.testSender && sent.isForTable(table) })
	g.isSuspected = e.random.IntN(2) == 0
	e.world.After(e.world.DrawDuration(0, 150*time.Millisecond), func() {
		g.isSuspected = false
		release()
	})
}

func (e *execution) drawTransfer(requestKey string) *testCall {
	drawn := slices.Clone(accountIDs[:drawElement(e, []int{4, 4, 4, 5, 5, 6})])
	e.random.Shuffle(len(drawn), func(first, second int) { drawn[first], drawn[second] = drawn[second], drawn[first] })
	amount := drawElement(e, []int64{0, 1, 2, 5, 10, 10, 30})
	switch e.random.IntN(40) {
	case 0:
		return newTransfer(requestKey, drawn[0], drawn[1], math.MaxInt64)
	case 1:
		return newCall(requestKey, nil, Add{AccountID: drawn[0], Guard: "USD", Amount: -amount}, Add{AccountID: drawn[1], Guard: testGuard, Amount: amount})
	case 2, 3, 4, 5, 6, 7:
		return newCall(requestKey, nil, Add{AccountID: drawn[0], Guard: testGuard, Amount: -amount}, Add{AccountID: drawn[1], Guard: testGuard, Amount: 2 * amount}, Add{AccountID: drawn[2], Guard: testGuard, Amount: -amount})
	default:
		return newTransfer(requestKey, drawn[0], drawn[1], amount)
	}
}

func (e *execution) startCall(g *gateway, started *testCall) {
	if len(e.calls) >= 4 && e.random.IntN(10) == 0 {
		started.Deadline = g.process.Now() + e.world.DrawDuration(time.Microsecond, 5*time.Millisecond)
	}
	before := e.lastTimestamp
	e.callBounds[started] = [2]uint64{before}
	started.onFinish = func() { e.callBounds[started] = [2]uint64{before, e.lastTimestamp} }
	e.calls = append(e.calls, g.startCall(started))
}

func (e *execution) readSnapshot(task *eventloop.Task, g *gateway) {
	requested, before := drawElement(e, []uint64{0, e.drawPastTimestamp()}), e.lastTimestamp
	snapshot, err := eventloop.Await(task, func(done func(Snapshot, error)) { g.ReadAccounts(accountIDs, requested, g.getDeadline(), done) })
	if err != nil {
		return
	}
	e.checks = append(e.checks, func(m *model, _ map[Digest]RequestRow) {
		require.True(e.t, snapshot.Timestamp == requested || requested == 0 && snapshot.Timestamp > before)
		for index, accountID := range accountIDs {
			require.Equal(e.t, m.getAccount(accountID, snapshot.Timestamp), snapshot.Accounts[index], "timestamp=%d", snapshot.Timestamp)
		}
	})
}

func (e *execution) readStatement(task *eventloop.Task, g *gateway) {
	query := StatementQuery{
		AccountID: drawElement(e, accountIDs), Timestamp: drawElement(e, []uint64{0, e.drawPastTimestamp()}),
		IsDescending: e.random.IntN(2) == 0, Limit: 1 + e.random.IntN(30),
		MinTimestamp: drawElement(e, []uint64{0, 0, e.drawPastTimestamp()}), MaxTimestamp: drawElement(e, []uint64{0, 0, e.drawPastTimestamp()}),
	}
	var entries []Entry
	isMissing, before := false, e.lastTimestamp
	var timestamp uint64
	for next := &query; next != nil; {
		page, err := eventloop.Await(task, func(done func(StatementPage, error)) { g.ReadStatement(*next, g.getDeadline(), done) })
		if isMissing = errors.Is(err, ErrNotFound); err != nil && !isMissing {
			return
		}
		entries, next, timestamp = append(entries, page.Entries...), page.Next, page.Timestamp
	}
	if query.IsDescending {
		slices.Reverse(entries)
	}
	e.checks = append(e.checks, func(m *model, _ map[Digest]RequestRow) {
		require.True(e.t, timestamp == query.Timestamp || query.Timestamp == 0 && timestamp > before)
		high := timestamp
		if query.MaxTimestamp != 0 {
			high = min(high, query.MaxTimestamp)
		}
		require.Equal(e.t, !m.getAccount(query.AccountID, timestamp).Exists, isMissing, "query=%+v", query)
		require.Equal(e.t, m.getEntries(query.AccountID, query.MinTimestamp, high), entries, "query=%+v", query)
	})
}

// readRequest looks up or cancels a recent request.
func (e *execution) readRequest(task *eventloop.Task, g *gateway) {
	target, method := e.drawCall(3), g.LookUpRequest
	if target.Put == nil && e.random.IntN(2) == 0 {
		method = g.CancelRequest
	}
	wasFinal := target.hasResult() && target.result.Outcome <= OutcomeKeyReused
	result, err := eventloop.Await(task, func(done func(Result, error)) { method(target.Digest, g.getDeadline(), done) })
	if err == nil && (wasFinal || result.Outcome <= OutcomeCancelled) {
		e.checks = append(e.checks, func(_ *model, rows map[Digest]RequestRow) { require.Equal(e.t, rows[target.Digest].Result, result) })
	}
}

func (e *execution) scanEvidence(task *eventloop.Task, g *gateway) {
	query := EvidenceQuery{TailIndex: byte(e.random.IntN(e.tailCount)), MinTimestamp: drawElement(e, []uint64{0, e.drawPastTimestamp()}), MaxTimestamp: e.drawPastTimestamp()}
	query.CloseTimestamp = query.MaxTimestamp
	var records []Leaf
	for next := &query; next != nil; {
		page, err := eventloop.Await(task, func(done func(EvidencePage, error)) { g.ScanEvidence(*next, g.getDeadline(), done) })
		if err != nil {
			return
		}
		records, next = append(records, page.Leaves...), page.Next
	}
	e.checks = append(e.checks, func(m *model, _ map[Digest]RequestRow) {
		require.Equal(e.t, m.getEvidence(query, e.tailCount), records, "query=%+v", query)
	})
}

func scanInTask[T any](task *eventloop.Task, g *gateway, method func(Scan, time.Duration, func(Page[T], error)), scan Scan) (items []T, err error) {
	for next := &scan; next != nil && err == nil; {
		var page Page[T]
		page, err = eventloop.Await(task, func(done func(Page[T], error)) { method(*next, g.getDeadline(), done) })
		items, next = append(items, page.Items...), page.Next
	}
	return items, err
}

func (e *execution) scanAccountsAndEntries(task *eventloop.Task, g *gateway) {
	scan := Scan{Timestamp: e.drawPastTimestamp(), MinTimestamp: drawElement(e, []uint64{0, e.drawPastTimestamp()})}
	entries, entriesErr := scanInTask(task, g, g.ScanEntries, scan)
	accounts, accountsErr := scanInTask(task, g, g.ScanAccounts, scan)
	if entriesErr == nil && accountsErr == nil {
		e.checks = append(e.checks, func(m *model, _ map[Digest]RequestRow) {
			require.Equal(e.t, m.getAllEntries(scan.MinTimestamp, scan.Timestamp), entries, "scan=%+v", scan)
			require.ElementsMatch(e.t, m.getAllAccounts(scan.Timestamp), accounts, "scan=%+v", scan)
		})
	}
}

// scanRequests omits cancellations, which are complete only up to a sealed timestamp.
func (e *execution) scanRequests(task *eventloop.Task, g *gateway) {
	scan := Scan{Timestamp: e.drawPastTimestamp(), MinTimestamp: drawElement(e, []uint64{0, e.drawPastTimestamp()})}
	scanned, err := scanInTask(task, g, g.ScanRequests, scan)
	isOmitted := func(row RequestRow) bool {
		return row.Outcome == OutcomeCancelled || row.Timestamp < scan.MinTimestamp || row.Timestamp > scan.Timestamp
	}
	if err == nil {
		e.checks = append(e.checks, func(_ *model, rows map[Digest]RequestRow) {
			require.ElementsMatch(e.t, slices.DeleteFunc(slices.Collect(maps.Values(rows)), isOmitted), slices.DeleteFunc(scanned, isOmitted), "scan=%+v", scan)
		})
	}
}

// verifyHistory ends the faults, requires every lock to disappear, and checks the history.
func (e *execution) verifyHistory() {
	e.requireEqualReplicas()
	e.route = e.routeReliably
	e.world.RunFor(2 * callTimeout)
	require.Empty(e.t, e.Dump(storage.ColumnLock))
	e.requireEqualReplicas()

	g, scan := e.newGateway(), Scan{Timestamp: e.lastTimestamp}
	rows := scanAll(g, g.ScanRequests, scan)
	rowsByDigest, bodies := map[Digest]RequestRow{}, map[Digest]*testCall{}
	for _, row := range rows {
		rowsByDigest[row.Digest] = row
	}
	for _, started := range e.calls {
		if outcome := started.result.Outcome; outcome != OutcomeNotAttempted && !started.result.IsReplayed &&
			string(rowsByDigest[started.Digest].Fingerprint) == string(started.Fingerprint) {
			bodies[started.Digest] = started
		}
	}
	for _, row := range rows {
		require.True(e.t, row.Outcome != OutcomeCommitted || bodies[row.Digest] != nil, "no call could have committed row=%+v", row)
	}
	m := buildModel(e.t, rows, bodies)
	for _, started := range e.calls {
		e.verifyCall(m, started, rowsByDigest[started.Digest])
	}
	for _, check := range e.checks {
		check(m, rowsByDigest)
	}
	require.Equal(e.t, m.getAllEntries(0, scan.Timestamp), scanAll(g, g.ScanEntries, scan))
	require.ElementsMatch(e.t, scanAll(g, g.ScanUncommittedByDigest, scan), scanAll(g, g.ScanUncommitted, scan))
	for _, record := range m.evidence {
		require.Equal(e.t, record, requireCall(g, g.ReadEvidence, record.StartTimestamp))
	}
}

func (e *execution) verifyCall(m *model, verified *testCall, row RequestRow) {
	result, bounds := verified.result, e.callBounds[verified]
	switch result.Outcome {
	case 0:
		require.False(e.t, verified.client != nil && verified.client.options.Sender.(*testSender).process.IsAlive(), "a call did not end")
	case OutcomeKeyReused:
		require.Contains(e.t, []Outcome{OutcomeCommitted, OutcomeRefused}, row.Outcome)
		require.NotEqual(e.t, row.Fingerprint, verified.Fingerprint)
	case OutcomeCommitted, OutcomeRefused:
		require.Equal(e.t, row.Fingerprint, verified.Fingerprint)
		require.True(e.t, (result.IsReplayed || bounds[0] < result.Timestamp) && result.Timestamp <= bounds[1], "result=%+v, bounds=%v", result, bounds)
		fallthrough
	case OutcomeCancelled:
		result.IsReplayed = false
		require.Equal(e.t, row.Result, result)
	default:
	}
	if result.Outcome != OutcomeRefused {
		return
	}
	if verified.Put != nil {
		require.True(e.t, m.getAccount(result.AccountID, result.Timestamp).Exists && result.Reason == ReasonAccountExists)
		return
	}
	add := verified.Adds[slices.IndexFunc(verified.Adds, func(add Add) bool { return add.AccountID == result.AccountID })]
	// The reason must hold after the start of the call that stored it, which a replay does not identify.
	low := bounds[0]
	for _, other := range e.calls {
		if verified.result.IsReplayed && other.Digest == verified.Digest {
			low = min(low, e.callBounds[other][0])
		}
	}
	timestamps := []uint64{low, max(low, m.getAccount(result.AccountID, result.Timestamp).OpenTimestamp)}
	for _, entry := range m.getEntries(result.AccountID, low, result.Timestamp) {
		timestamps = append(timestamps, entry.CommitTimestamp)
	}
	require.True(e.t, slices.ContainsFunc(timestamps, func(timestamp uint64) bool {
		return getExpectedReason(m.getAccount(result.AccountID, timestamp), add) == result.Reason
	}), "the reason of result=%+v holds at none of timestamps=%v", result, timestamps)
}
