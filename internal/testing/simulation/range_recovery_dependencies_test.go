package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/protocol"
)

// The payer has its entry, and then a delayed copy of the prewrite has locked it again. No other range shows the commit.
func TestRecoveryFindsEntryBehindDuplicateLock(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.TableRequest.GetStartKey())
	c.killNode(c.survivor, true)
	staged := c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 100), true)
	c.sendWrites(staged.encodeCommit())
	c.commitFirstSecondary(staged)
	c.loseDisks()
	c.sendWrites(staged.secondaryPrewrites[0])
	c.requireRecovery(false)
	require.EqualValues(t, 100, c.readPayee().Balance)
	require.EqualValues(t, -100, callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: "payer"}).Balance)
	require.EqualValues(t, 1, c.requireValidLog().TransferCount)
}

// loseUnansweredCommit loses the ranges of keys, whose survivor has missed a commit of request. Its gateway has had no answer, and nothing is sealed.
// callDependent runs on the other gateway, once the resolvers have finished that commit on the accounts.
func loseUnansweredCommit(t *testing.T, keys [][]byte, prepare func(*rangeLossTest), digest txn.Digest, request proto.Message, callDependent func(*rangeLossTest)) *rangeLossTest {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2)
	startFixtureCall(c.Gateways[1], newFinalTransfer("first", "payer", "payee", 1), func(proto.Message, error) {})
	prepare(c)
	c.World.RunFor(3 * time.Second)
	c.separateRanges(keys...)
	c.killNode(c.survivor, true)
	c.World.RunFor(3 * time.Second)
	route := c.World.Route
	// The resolvers of the other nodes cannot read the primary, and the sealer closes no interval.
	isVictim := func(process string) bool {
		return slices.ContainsFunc(c.victims, func(n *Node) bool { return process == n.Process.GetName() || process == n.Address })
	}
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if strings.Contains(from, "node") && !isVictim(from) && isVictim(to) && bytes.Contains(frame, digest[:]) && frame[0] == protocol.FrameRequest {
			return nil
		}
		return route(from, to, frame)
	}
	c.dropFrames("gateway", mvcc.AppendCloseRange(nil, keyspace.AppendEvidenceKey(nil, 0, 1), 0)[:4])
	c.sendUnansweredCall(c.Gateways[1], digest, request, true)
	c.World.RunFor(3 * time.Second)
	callDependent(c)
	c.loseDisks()
	c.World.Route = route
	return c
}

var (
	hotTableKeys    = [][]byte{keyspace.TableRequest.GetStartKey(), keyspace.TableAccount.GetStartKey()}
	ledgerTableKeys = [][]byte{keyspace.TableRequest.GetStartKey(), keyspace.TableAccount.GetStartKey(), keyspace.TableEvidence.GetStartKey()}
)

func loseOpeningOfCreditAccount(t *testing.T, keys [][]byte) *rangeLossTest {
	digest := evidence.ComputeOpeningDigest("merchant")
	return loseUnansweredCommit(t, keys, func(*rangeLossTest) {}, digest, &kaldenv1.OpenAccountRequest{Id: "merchant", Currency: "EUR"}, func(c *rangeLossTest) {
		hold := &kaldenv1.CreateHoldRequest{RequestKey: "hold", DebitAccountId: "payer", CreditAccountId: "merchant", Amount: 7, Currency: "EUR", TimeoutSeconds: 3600}
		require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, hold).Outcome)
	})
}

func TestRecoveryKeepsOpeningThatAHoldNeeds(t *testing.T) {
	for name, keys := range map[string][][]byte{"complete tail": hotTableKeys, "lost tail": ledgerTableKeys} {
		t.Run(name, func(t *testing.T) {
			c := loseOpeningOfCreditAccount(t, keys)
			c.requireRecovery(true)
			callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: "merchant"})
			c.requireValidLog()
		})
	}
}

// The evidence lock has the record of the opening, but no source has its commit timestamp.
func TestRecoveryOffersNoLossOfOpeningThatAHoldNeeds(t *testing.T) {
	c := loseOpeningOfCreditAccount(t, hotTableKeys)
	c.restartGateways()
	report, err := c.runCommand()
	require.ErrorContains(t, err, "whose commit no source has")
	require.Empty(t, report.GetLossId())
	c.requireNoRelease()
}

func computeTestDigest(requestKey string) txn.Digest {
	return evidence.ComputeRequestDigest(callers[0], requestKey)
}

func TestRecoveryReportsLossOfCommitThatARefusalHasShown(t *testing.T) {
	for name, isRefused := range map[string]bool{"refusal": true, "no later call": false} {
		t.Run(name, func(t *testing.T) {
			freeze := &kaldenv1.UpdateAccountRequest{RequestKey: "freeze", Id: "payee", Status: kaldenv1.Account_FROZEN}
			c := loseUnansweredCommit(t, hotTableKeys, func(*rangeLossTest) {}, computeTestDigest("freeze"), freeze, func(c *rangeLossTest) {
				if isRefused {
					require.Equal(t, kaldenv1.Outcome_REFUSED, c.postTransfer("refused", 1).Outcome)
				}
			})
			require.Len(t, c.requireRecovery(isRefused).UndecidedAttempts, 1)
		})
	}
}

// The transfer has the net amount 0 on the account.
func TestRecoveryKeepsReopeningThatANettedTransferNeeds(t *testing.T) {
	updateStatus := func(requestKey string, status kaldenv1.Account_Status) *kaldenv1.UpdateAccountRequest {
		return &kaldenv1.UpdateAccountRequest{RequestKey: requestKey, Id: "transit", Status: status}
	}
	c := loseUnansweredCommit(t, hotTableKeys, func(c *rangeLossTest) {
		callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.OpenAccountRequest{Id: "transit", Currency: "EUR"})
		callGateway[*kaldenv1.TransferResult](t, c.run, updateStatus("freeze", kaldenv1.Account_FROZEN))
	}, computeTestDigest("reopen"), updateStatus("reopen", kaldenv1.Account_OPEN), func(c *rangeLossTest) {
		transfer := &kaldenv1.TransferRequest{RequestKey: "netted", Postings: []*kaldenv1.Posting{
			{DebitAccountId: "payer", CreditAccountId: "transit", Amount: 7, Currency: "EUR"}, {DebitAccountId: "transit", CreditAccountId: "payee", Amount: 7, Currency: "EUR"},
		}}
		require.Equal(t, kaldenv1.Outcome_COMMITTED, callGateway[*kaldenv1.TransferResult](t, c.run, transfer).Outcome)
	})
	c.requireRecovery(true)
	require.Equal(t, kaldenv1.Account_OPEN, callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: "transit"}).Status)
	c.requireValidLog()
}
