package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
)

// The tests of this file lose the first of two request ranges, and then fill the gateways' memories through the second.

var trafficPosting = &kaldenv1.Posting{DebitAccountId: strings.Repeat("a", 64), CreditAccountId: strings.Repeat("b", 64), Amount: 1, Currency: "EUR"}

func startTwoRequestRangesTest(t *testing.T, gatewayCount int) *rangeLossTest {
	c := startSeededIdleLossTest(t, 1, ClusterOptions{NodeCount: 6, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2}}, gatewayCount)
	for _, accountID := range []string{trafficPosting.DebitAccountId, trafficPosting.CreditAccountId} {
		callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: accountID, Currency: "EUR", AllowNegative: true})
	}
	c.separateRanges(keyspace.TableRequest.GetStartKey())
	return c
}

// findRequestKey returns a key with prefix in the first request range if isLost, and otherwise in the second.
func findRequestKey(prefix string, isLost bool) string {
	for index := 0; ; index++ {
		if requestKey := fmt.Sprint(prefix, "-", index); evidence.ComputeRequestDigest(callers[0], requestKey)[0] < 0x80 == isLost {
			return requestKey
		}
	}
}

// evictOutcomes commits records of 17 KB until the first gateway has dropped all earlier ones.
func (c *rangeLossTest) evictOutcomes() {
	timestamp := c.fetchTimestamp()
	for index := range 1500 {
		request := &kaldenv1.TransferRequest{RequestKey: findRequestKey(fmt.Sprint(index), false), Postings: slices.Repeat([]*kaldenv1.Posting{trafficPosting}, ledger.MaxPostingCount)}
		require.Equal(c.t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](c.t, c.run, request).Outcome)
	}
	require.Greater(c.t, c.Gateways[0].Transactions.ListRecentOutcomes().EvictedTimestamps[0], timestamp)
}

// evictLookups repeats the lookup of a new transfer until the first gateway has dropped all earlier ones.
func (c *rangeLossTest) evictLookups() {
	g, requestKey := c.Gateways[0], findRequestKey("looked-up", false)
	paid := callGateway[*kaldenv1.TransferResult](c.t, c.run, &kaldenv1.TransferRequest{RequestKey: requestKey, Postings: []*kaldenv1.Posting{trafficPosting}})
	for range 20 {
		for range 10_000 {
			g.StartCall(callers[0], &kaldenv1.GetRequestRequest{RequestKey: requestKey}, time.Minute, func(proto.Message, error) {})
		}
		c.World.RunFor(100 * time.Millisecond)
	}
	require.GreaterOrEqual(c.t, g.Transactions.ListRecentOutcomes().LockCoverage.EvictedLookupTimestamp, paid.CommitTimestamp)
}

// The gateway has acknowledged one outcome that no remaining node has, and has sent one commit without an answer.
func TestTrafficBeforeARecoveryNeedsNoAcceptance(t *testing.T) {
	requestKey := findRequestKey("acknowledged", true)
	payment := newFinalTransfer(requestKey, "payer", "payee", 7)
	for outcome, request := range map[kaldenv1.Outcome]proto.Message{
		kaldenv1.Outcome_COMMITTED: payment,
		kaldenv1.Outcome_REFUSED:   newFinalTransfer(requestKey, "payer", "absent", 7),
		kaldenv1.Outcome_CANCELLED: &kaldenv1.CancelRequestRequest{RequestKey: requestKey},
	} {
		t.Run(outcome.String(), func(t *testing.T) {
			c := startTwoRequestRangesTest(t, 1)
			c.killNode(c.survivor, true)
			c.World.RunFor(time.Second)
			c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 1000), true)
			route, isCut := c.World.Route, false
			c.World.Route = func(from, to string, frame []byte) []time.Duration {
				if isCut && strings.Contains(from, "gateway") {
					return nil
				}
				return route(from, to, frame)
			}
			startFixtureCall(c.Gateways[0], request, func(response proto.Message, _ error) {
				isCut = response.(*kaldenv1.TransferResult).GetOutcome() == outcome
			})
			require.True(t, c.World.RunUntil(time.Second, func() bool { return isCut }))
			c.loseDisks()
			c.World.RunFor(10 * time.Second) // The resolutions of its locks time out.
			c.World.Route = route
			c.World.RunFor(3 * time.Second)
			c.evictOutcomes()

			report := c.requireRecovery(false)
			require.NotContains(t, fmt.Sprint(report.Ranges), "evidence")
			require.Len(t, report.UndecidedAttempts, 1)
			require.Equal(t, outcome, callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.GetRequestRequest{RequestKey: requestKey}).Outcome)
			require.Equal(t, outcome == kaldenv1.Outcome_COMMITTED, c.readPayee().Balance == 7)
		})
	}
}

// The second gateway sends a commit without an answer. Only a lookup of its own key may have shown it.
func TestRecoveryAfterManyLookupsReportsOnlyCommitThatOneHasShown(t *testing.T) {
	for _, isShown := range []bool{false, true} {
		t.Run(fmt.Sprint(isShown), func(t *testing.T) {
			c := startTwoRequestRangesTest(t, 2)
			c.killNode(c.survivor, true)
			startFixtureCall(c.Gateways[1], newFinalTransfer(findRequestKey("first", true), "payer", "payee", 1), func(proto.Message, error) {})
			c.World.RunFor(time.Second)
			requestKey, route := findRequestKey("unanswered", true), c.World.Route
			c.sendUnansweredTransfer(c.Gateways[1], requestKey, "payee", true)
			if isShown {
				require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.GetRequestRequest{RequestKey: requestKey}).Outcome)
			}
			c.loseDisks()
			c.World.Route = route
			c.World.RunFor(3 * time.Second)
			c.evictLookups()
			report := c.requireRecovery(isShown)
			require.NotContains(t, fmt.Sprint(report.Ranges), "evidence")
			require.Len(t, report.UndecidedAttempts, 1)
			require.Equal(t, isShown, report.UndecidedAttempts[0].MayBeAcknowledged)
		})
	}
}

// No gateway lists the staged attempt, as none lists an unanswered refusal or cancellation. Its digest has the given 14 leading bits.
func TestLookupsOfOtherRangesCountForNoUnlistedAttempt(t *testing.T) {
	for _, test := range []struct {
		prefix  uint16
		isShown bool
	}{{1000, false}, {1000, true}, {0, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := startTwoRequestRangesTest(t, 1)
			requestKey, digest := "", mvcc.Digest{0xff}
			for index := 0; binary.BigEndian.Uint16(digest[:])>>2 != test.prefix; index++ {
				requestKey = fmt.Sprint("unlisted-", index)
				digest = evidence.ComputeRequestDigest(callers[0], requestKey)
			}
			c.killNode(c.survivor, true)
			// Placement may have moved the archive to the victims, and after its loss every lookup counts.
			c.moveTo(keyspace.GetArchiveStartKey(), c.listOtherNodes())
			c.postTransfer(findRequestKey("first", true), 1)
			if c.sendWrites(c.stageAttempt(newTransferRecord(digest, 7), true).encodeCommit()); test.isShown {
				require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.GetRequestRequest{RequestKey: requestKey}).Outcome)
			}
			c.loseDisks()
			c.World.RunFor(3 * time.Second)
			c.evictLookups()
			report := c.requireRecovery(test.isShown)
			require.Len(t, report.UndecidedAttempts, 1)
			require.Equal(t, test.isShown, report.UndecidedAttempts[0].MayBeAcknowledged)
		})
	}
}

// An unanswered commit is lost with its request range and the range of both its accounts.
func TestReadsOfOtherRangesBeforeARecoveryNeedNoAcceptance(t *testing.T) {
	c := startSeededIdleLossTest(t, 1, ClusterOptions{NodeCount: 6, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2}}, 1)
	accountKey := keyspace.AppendAccountKey(nil, "payer")
	isLost := func(accountID string) bool {
		return keyspace.AppendAccountKey(nil, accountID)[1]>>7 == accountKey[1]>>7
	}
	creditAccountID := "credit"
	for !isLost(creditAccountID) {
		creditAccountID += "x"
	}
	callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: creditAccountID, Currency: "EUR"})
	c.separateRanges(keyspace.TableRequest.GetStartKey(), accountKey)
	c.lostKeys = nil
	c.killNode(c.survivor, true)
	callGateway[*kaldenv1.TransferResult](t, c.run, newFinalTransfer(findRequestKey("first", true), "payer", creditAccountID, 1))
	g, route := c.Gateways[0], c.World.Route
	c.sendUnansweredTransfer(g, findRequestKey("unanswered", true), creditAccountID, true)
	c.loseDisks()
	c.World.Route = route
	c.World.RunFor(3 * time.Second)
	for index, readCount := 0, 100_000; readCount > 0; index++ {
		if accountID := fmt.Sprint("other-", index); !isLost(accountID) {
			g.StartCall(callers[0], &kaldenv1.GetAccountRequest{Id: accountID}, time.Minute, func(proto.Message, error) {})
			if readCount--; readCount%10_000 == 0 {
				c.World.RunFor(100 * time.Millisecond)
			}
		}
	}
	report, err := c.runCommand()
	require.NoError(t, err, "loss_reasons=%q", report.GetLossReasons())
	require.Len(t, report.UndecidedAttempts, 1)
}
