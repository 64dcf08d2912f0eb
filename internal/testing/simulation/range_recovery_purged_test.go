package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
)

// startPurgedLossTest gives the victims the archive, the tail, the journal and the ranges of keys, calls prepare, and kills the survivor.
// The second gateway has served a call. No gateway seals a record until the returned function is called.
func startPurgedLossTest(t *testing.T, prepare func(*rangeLossTest), keys ...[]byte) (c *rangeLossTest, loseDisks func()) {
	c = startSeededIdleLossTest(t, 1, ClusterOptions{NodeCount: 6, Archive: frequentPasses, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2}}, 2)
	if c.Gateways[1].Sealer.IsActive() {
		c.Gateways[0], c.Gateways[1] = c.Gateways[1], c.Gateways[0]
	}
	startFixtureCall(c.Gateways[1], newFinalTransfer("first", "payer", "payee", 1), func(proto.Message, error) {})
	c.World.RunFor(3 * time.Second)
	c.separateRanges(append(keys, keyspace.GetArchiveStartKey(), keyspace.TableEvidence.GetStartKey(), keyspace.AppendJournalKey(nil, 0))...)
	c.lostKeys = nil // Placement may move a request range to the victims.
	prepare(c)
	c.World.RunFor(50 * time.Millisecond)
	c.killNode(c.survivor, true)
	// The sealer scans only a closed interval. These bytes are the operation code, the key length, the table and the tail.
	route := c.World.Route
	c.dropFrames("gateway", mvcc.AppendCloseRange(nil, keyspace.AppendEvidenceKey(nil, 0, 1), 0)[:4])
	return c, func() {
		c.World.RunFor(15 * time.Second)
		c.loseDisks()
		c.World.Route = route
	}
}

// Only the state of the accounts shows whether the unanswered commit has arrived. A later transfer hides its timestamp.
func TestRecoveryDecidesUnansweredCommitByPurgedState(t *testing.T) {
	for name, deliversCommit := range map[string]bool{"committed": true, "rolled back": false} {
		t.Run(name, func(t *testing.T) {
			c, loseDisks := startPurgedLossTest(t, func(*rangeLossTest) {})
			c.World.RunFor(3 * time.Second)
			c.sendUnansweredTransfer(c.Gateways[1], "unanswered", "payee", deliversCommit)
			c.postTransfer("later", 100)
			loseDisks()
			report := c.requireRecovery(deliversCommit)
			require.Len(t, report.UndecidedAttempts, 1)
			require.Equal(t, map[bool][]int64{true: {1, 8, 108}, false: {1, 101}}[deliversCommit], c.listPayeeBalances())
			require.Equal(t, deliversCommit, c.postTransfer("unanswered", 7).Replayed)
			c.requireValidLog()
		})
	}
}

// The key index of the request ranges has the keys of that half.
func TestRecoveryFindsPurgedHalfOfManyUnansweredCommits(t *testing.T) {
	checkPurgedHalfOfCommits(t)
}

// checkPurgedHalfOfCommits also loses the ranges of keys. No search could find the half of the commits that the balance has.
func checkPurgedHalfOfCommits(t *testing.T, keys ...[]byte) {
	c, loseDisks := startPurgedLossTest(t, func(*rangeLossTest) {}, keys...)
	c.World.RunFor(3 * time.Second)
	route, random, expectedBalance := c.World.Route, rand.New(rand.NewPCG(1, 1)), int64(101)
	for index := range 60 {
		requestKey, amount := fmt.Sprint("unanswered-", index), 1+random.Int64N(1<<30)
		c.World.Route = route
		if c.sendUnansweredRequest(c.Gateways[1], requestKey, newFinalTransfer(requestKey, "payer", "payee", amount), index%2 == 0); index%2 == 0 {
			expectedBalance += amount
		}
	}
	c.World.RunFor(3 * time.Second)
	c.postTransfer("later", 100)
	loseDisks()
	c.requireRecovery(true)
	require.Equal(t, expectedBalance, c.readPayee().Balance)
	require.EqualValues(t, 32, c.requireValidLog().TransferCount)
}

// The survivor of the tail has the record in its lock, but no source has the commit timestamp.
func TestRecoveryGivesUpNoLockedAttemptThatAccountsHavePurged(t *testing.T) {
	for name, isCommitted := range map[string]bool{"committed": true, "rolled back": false} {
		t.Run(name, func(t *testing.T) {
			var staged *stagedAttempt
			c, loseDisks := startPurgedLossTest(t, func(c *rangeLossTest) { staged = c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 7), true) })
			if isCommitted {
				c.sendWrites(staged.encodeCommit())
			}
			c.World.RunFor(3 * time.Second)
			c.postTransfer("later", 100)
			if loseDisks(); isCommitted {
				_, err := c.runCommand()
				require.ErrorContains(t, err, `account_id="payee" has balance=108, held=0 and entry_count=3`)
				c.requireNoRelease()
				return
			}
			c.requireRecovery(false)
			require.Equal(t, []int64{1, 101}, c.listPayeeBalances())
		})
	}
}

// The survivor of the hold's account has missed the void, so only the purged cell shows it.
func TestRecoveryDecidesUnansweredVoidByPurgedCell(t *testing.T) {
	for name, deliversCommit := range map[string]bool{"committed": true, "rolled back": false} {
		t.Run(name, func(t *testing.T) {
			accountKey, holdID := keyspace.AppendAccountKey(nil, "payee"), uint64(0)
			c, loseDisks := startPurgedLossTest(t, func(c *rangeLossTest) {
				for index := 0; holdID == 0 || keyspace.AppendCellKey(nil, keyspace.CellID{RecordID: holdID})[1]>>7 == accountKey[1]>>7; index++ {
					holdID = callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.CreateHoldRequest{
						RequestKey: fmt.Sprint(index), DebitAccountId: "payee", CreditAccountId: "payer", Amount: 7, Currency: "EUR", TimeoutSeconds: 3600,
					}).TransferId
				}
			}, accountKey)
			c.World.RunFor(3 * time.Second)
			held, void := c.readPayee().Held, &kaldenv1.VoidHoldRequest{RequestKey: "void", HoldId: holdID}
			c.sendUnansweredRequest(c.Gateways[1], void.RequestKey, void, deliversCommit)
			loseDisks()
			require.Len(t, c.requireRecovery(deliversCommit).UndecidedAttempts, 1)
			result := callGateway[*kaldenv1.TransferResult](t, c.run, void)
			require.Equal(t, kaldenv1.Outcome_COMMITTED, result.Outcome)
			require.Equal(t, deliversCommit, result.Replayed)
			require.Equal(t, held-7, c.readPayee().Held)
			c.requireValidLog()
		})
	}
}

// A later update overwrites the status, so the purged state is the same with and without the unanswered one.
func TestRecoveryReportsLossOfPurgedUpdateThatWasRead(t *testing.T) {
	c, loseDisks := startPurgedLossTest(t, func(*rangeLossTest) {})
	c.World.RunFor(3 * time.Second)
	freeze := &kaldenv1.UpdateAccountRequest{RequestKey: "freeze", Id: "payee", Status: kaldenv1.Account_FROZEN}
	c.sendUnansweredRequest(c.Gateways[1], freeze.RequestKey, freeze, true)
	require.Equal(t, kaldenv1.Account_FROZEN, c.readPayee().Status)
	reopening := callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.UpdateAccountRequest{RequestKey: "reopen", Id: "payee", Status: kaldenv1.Account_OPEN})
	require.Equal(t, kaldenv1.Outcome_COMMITTED, reopening.Outcome)
	loseDisks()
	require.Len(t, c.requireRecovery(true).UndecidedAttempts, 1)
}

// An update reads its account itself, so this control has a transfer. The archive has lost any row that would disprove its commit.
func TestUnansweredCommitIsPartOfTheLossOnlyIfItWasRead(t *testing.T) {
	for name, isRead := range map[string]bool{"read": true, "unread": false} {
		t.Run(name, func(t *testing.T) {
			c, loseDisks := startPurgedLossTest(t, func(*rangeLossTest) {})
			c.World.RunFor(3 * time.Second)
			c.sendUnansweredTransfer(c.Gateways[1], "unanswered", "payee", false)
			if c.postTransfer("later", 100); isRead {
				c.readPayee()
			}
			loseDisks()
			report := c.requireRecovery(isRead)
			require.Len(t, report.UndecidedAttempts, 1)
			require.Equal(t, isRead, report.UndecidedAttempts[0].MayBeAcknowledged)
		})
	}
}
