package simulation

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/domain/search"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/checker"
	"github.com/kalden/kalden/internal/testing/faults"
	"github.com/kalden/kalden/internal/testing/simworld"
)

var searchSeedCount = flag.Uint64("search-seeds", 4, "number of seeds of TestSearchesMatchTheLogUnderFaults, and twice that of TestLostIndexRangeRecovers")

const (
	searchInterval  = 60 * time.Millisecond
	searchKindCount = 5
)

// heldAccountIDs are the accounts on which the checker's traffic creates most holds.
var heldAccountIDs = []string{"7-10", "M-11", "m-12", "0-0"}

// searchAnswer is all pages of one search.
type searchAnswer struct {
	request   string
	timestamp uint64
	lines     []string
	expect    func(*searchModel) []string
}

// searchTest makes searches beside the traffic of a run, and compares their answers with a replay of the log.
type searchTest struct {
	*run
	answers   []searchAnswer
	isStopped bool
}

// searchClient makes the calls of one search on one gateway.
type searchClient struct {
	*searchTest
	searchAnswer
	gateway *Gateway
	task    *eventloop.Task
	timeout time.Duration
}

// readPage requires that all pages of a search have one timestamp.
func readPage[Request any, Page interface{ GetTimestamp() uint64 }](c *searchClient, newQuery func(Request) (search.Query[Page], error), request Request) (page Page, _ error) {
	if c.request = fmt.Sprintf("%T{%v}", request, request); c.timestamp != 0 {
		c.task.Sleep(c.World.DrawDuration(0, time.Second) >> c.random.IntN(6))
	}
	query, err := newQuery(request)
	if err != nil {
		return page, err
	}
	deadline := c.gateway.Process.Now() + c.timeout
	head, err := c.gateway.Search.WaitForHead(context.Background(), c.task, query.Timestamp, query.AllowsStale, deadline)
	if err == nil {
		page, err = query.Execute(c.gateway.Search, c.task, head, deadline)
	}
	if c.timestamp = cmp.Or(c.timestamp, page.GetTimestamp()); err == nil && page.GetTimestamp() != c.timestamp {
		err = fmt.Errorf("a page has timestamp=%d, expected %d", page.GetTimestamp(), c.timestamp)
	}
	if err != nil {
		return *new(Page), err
	}
	return page, nil
}

func (c *searchClient) addLine(values ...any) { c.lines = append(c.lines, fmt.Sprintln(values...)) }

func (c *searchClient) listAccounts(request *kaldenv1.ListAccountsRequest) error {
	c.expect = func(model *searchModel) []string { return model.listAccounts(request) }
	for {
		page, err := readPage(c, search.NewAccountsQuery, request)
		for _, account := range page.GetAccounts() {
			c.addLine(account.Id, account.Status, account.Balance)
		}
		if request.PageToken = page.GetNextPageToken(); err != nil || request.PageToken == "" {
			return err
		}
	}
}

func (c *searchClient) listTransfers(request *kaldenv1.ListTransfersRequest) error {
	c.expect = func(model *searchModel) []string { return model.listTransfers(request.ExternalId) }
	for {
		page, err := readPage(c, search.NewTransfersQuery, request)
		for _, transfer := range page.GetTransfers() {
			c.addLine(transfer.TransferId, transfer.CommitTimestamp, transfer.ExternalId, transfer.ReversedBy)
		}
		if request.PageToken = page.GetNextPageToken(); err != nil || request.PageToken == "" {
			return err
		}
	}
}

func (c *searchClient) listHolds(request *kaldenv1.ListHoldsRequest) error {
	c.expect = func(model *searchModel) []string { return model.listHolds(request.Id) }
	for {
		page, err := readPage(c, search.NewHoldsQuery, request)
		for _, hold := range page.GetHolds() {
			c.addLine(hold.HoldId, hold.State, hold.Amount, hold.CapturedAmount)
		}
		if request.PageToken = page.GetNextPageToken(); err != nil || request.PageToken == "" {
			c.addLine(page.GetHeld())
			return err
		}
	}
}

func (c *searchClient) listTotals(request *kaldenv1.GetTrialBalanceRequest) error {
	c.expect, c.timestamp = (*searchModel).listTotals, request.Timestamp
	page, err := readPage(c, search.NewTrialBalanceQuery, request)
	for _, row := range page.GetRows() {
		c.addLine(row.Class, row.Currency, row.Balance, row.Debits, row.Credits)
	}
	return err
}

// runSearch adds an answer, which without allowsStale must include everything that committed before the call.
func (c *searchClient) runSearch(kind int, allowsStale bool) error {
	minTimestamp, err := eventloop.Await(c.task, func(done func(uint64, error)) {
		c.gateway.Transactions.GetTimestamp(c.gateway.Process.Now()+c.timeout, done)
	})
	if err != nil {
		return err
	}
	subject, pageSize := checker.FormatSubject(c.random.Uint32()), 1+c.random.Int32N(3)
	switch kind {
	case 0:
		err = c.listAccounts(&kaldenv1.ListAccountsRequest{OwnerId: subject, PageSize: pageSize, AllowStale: allowsStale})
	case 1:
		err = c.listAccounts(&kaldenv1.ListAccountsRequest{Status: kaldenv1.Account_DEBITS_FROZEN + kaldenv1.Account_Status(c.random.IntN(3)), PageSize: pageSize, AllowStale: allowsStale})
	case 2:
		err = c.listTransfers(&kaldenv1.ListTransfersRequest{ExternalId: subject, PageSize: 10 * pageSize, AllowStale: allowsStale})
	case 3:
		err = c.listHolds(&kaldenv1.ListHoldsRequest{Id: faults.DrawElement(c.random, heldAccountIDs...), PageSize: pageSize, AllowStale: allowsStale})
	default:
		request := &kaldenv1.GetTrialBalanceRequest{AllowStale: allowsStale}
		if c.drawChance(0.5) {
			minTimestamp -= uint64(c.World.DrawDuration(0, 5*time.Second))
			request.Timestamp = minTimestamp
		}
		err = c.listTotals(request)
	}
	if err == nil && !allowsStale && c.timestamp < minTimestamp {
		err = fmt.Errorf("the answer has timestamp=%d, expected at least %d", c.timestamp, minTimestamp)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", c.request, err)
	}
	c.answers = append(c.answers, c.searchAnswer)
	return nil
}

// disturbIndex splits the index inside a list, or begins a new generation. Either may fail.
func (s *searchTest) disturbIndex(g *Gateway, admin placement.Client) {
	if s.drawChance(0.2) {
		_ = g.Search.RebuildIndex(admin.Task, g.Transactions, admin.Deadline)
		return
	}
	subject := faults.DrawElement(s.random, "\x02s1", "\x02s5A", "\x00", "\x04M-11")
	key := keyspace.AppendIndexKey(nil, append([]byte{byte(1 + s.random.IntN(7))}, subject...))
	_, _ = admin.CompleteAdmin(protocol.AdminRequest{Action: protocol.ActionSplit, Key: key})
}

// startSearches waits until the index has the accounts, and then searches until checkAnswers.
func (s *searchTest) startSearches() error {
	var scheduleSearch func()
	scheduleSearch = func() {
		if s.isStopped {
			return
		}
		s.World.After(s.World.DrawDuration(0, 2*searchInterval), scheduleSearch)
		s.runOperator(defaultCallTimeout, func(g *Gateway, admin placement.Client) {
			if s.drawChance(0.04) {
				s.disturbIndex(g, admin)
				return
			}
			client := &searchClient{searchTest: s, gateway: g, task: admin.Task, timeout: defaultCallTimeout}
			err := client.runSearch(s.random.IntN(searchKindCount), s.drawChance(0.6))
			if !errors.Is(err, protocol.ErrDeadlineExceeded) && !errors.Is(err, txn.ErrUnavailable) && !errors.Is(err, sealer.ErrBackupBehind) {
				s.reportFailure(err)
			}
		})
	}
	err := s.searchEachKind()
	scheduleSearch()
	return err
}

// searchEachKind requires an answer to each search.
func (s *searchTest) searchEachKind() error {
	return runTask(s.run, stageTimeout, func(g *Gateway, admin placement.Client) (err error) {
		for kind := 0; kind < searchKindCount && err == nil; kind++ {
			err = (&searchClient{searchTest: s, gateway: g, task: admin.Task, timeout: stageTimeout / 2}).runSearch(kind, false)
		}
		return err
	})
}

func (s *searchTest) readLog() (leaves []evidence.Leaf, _ error) {
	err := runTask(s.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		head, err := g.Sealer.WaitForCurrentHead(admin.Task, admin.Deadline)
		for err == nil && uint64(len(leaves)) < head.Tree.Size {
			var page sealer.LeafPage
			page, err = g.Sealer.ReadLeaves(admin.Task, sealer.Paced, uint64(len(leaves)), 1024, admin.Deadline)
			for _, encoded := range page.Leaves {
				leaf, parseErr := evidence.ParseLeaf(encoded)
				leaves, err = append(leaves, leaf), cmp.Or(err, parseErr)
			}
		}
		return err
	})
	return leaves, err
}

// checkAnswers follows the check of the history, which shows that the log is what the clients were told.
func (s *searchTest) checkAnswers(t *testing.T) {
	require.NoError(t, s.searchEachKind())
	answers := slices.SortedStableFunc(slices.Values(s.answers), func(first, second searchAnswer) int { return cmp.Compare(first.timestamp, second.timestamp) })
	leaves, err := s.readLog()
	require.NoError(t, errors.Join(err, s.failure))
	model, lineCount := newSearchModel(), 0
	for _, answer := range answers {
		for ; len(leaves) > 0 && leaves[0].CommitTimestamp <= answer.timestamp; leaves = leaves[1:] {
			require.NoError(t, model.applyLeaf(&leaves[0]))
		}
		require.Equal(t, answer.expect(model), answer.lines, "%s at timestamp=%d", answer.request, answer.timestamp)
		lineCount += len(answer.lines)
	}
	t.Logf("answer_count=%d line_count=%d", len(answers), lineCount)
	require.Greater(t, len(answers), 2*searchKindCount)
}

func enableSearches(scenario *Scenario) {
	scenario.OperationRate = 0.3
}

func TestSearchesMatchTheLogUnderFaults(t *testing.T) {
	t.Parallel()
	for seed := range *searchSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			world := simworld.New(seed)
			scenario := drawScenario(world.GetRandom())
			enableSearches(&scenario)
			s := &searchTest{run: startTestRun(t, world, scenario)}
			require.NoError(t, s.prepareTraffic())
			require.NoError(t, s.startSearches())
			s.injector.SaveDisks()
			s.runLoad(faults.ObserverDelay, 2*callInterval)
			s.runFaults()
			s.runLoad(recoveryDuration, 20*callInterval)
			s.isStopped = true
			_, err := s.checkHistory()
			require.NoError(t, errors.Join(s.failure, err))
			require.NoError(t, s.waitForRepair())
			s.checkAnswers(t)
		})
	}
}

// The survivor has missed the last writes of the index.
func TestLostIndexRangeRecovers(t *testing.T) {
	t.Parallel()
	for seed := range *searchSeedCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := startRangeLossTest(t, seed, func(scenario *Scenario) {
				enableSearches(scenario)
				scenario.Cluster.NodeCount, scenario.Cluster.Archive = 3, archive.Settings{}
			})
			s := &searchTest{run: c.run}
			require.NoError(t, s.startSearches())
			c.chooseVictims(keyspace.AppendIndexKey(nil, nil), false)
			c.isolateSurvivor()
			c.runLoad(2*time.Second, 2*callInterval)
			c.takeBackup()
			c.killVictims()
			c.network.isHealed = true
			for _, victim := range c.victims {
				c.replaceDisk(victim)
			}
			c.runLoad(time.Second, 5*callInterval)
			_, err := c.recoverRanges()
			require.NoError(t, err)
			c.runLoad(recoveryDuration, 20*callInterval)
			s.isStopped = true
			c.requireCorrectHistory()
			s.checkAnswers(t)
		})
	}
}
