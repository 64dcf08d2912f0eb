//go:build knownbugs

package simulation

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/transport"
	"github.com/kalden/kalden/internal/testing/knownbug"
)

const partialTransferMessage = "only a part of the transfer is applied"

func (c *rangeLossTest) requireZeroBalanceSum() {
	payer := callGateway[*kaldenv1.Account](c.t, c.run, &kaldenv1.GetAccountRequest{Id: "payer"})
	require.Zero(c.t, payer.Balance+c.readPayee().Balance, partialTransferMessage)
}

// commitOnVictims returns an attempt whose commit only the lost disks have. Their ranges are those of lostKeys.
func (c *rangeLossTest) commitOnVictims(lostKeys ...[]byte) *stagedAttempt {
	c.separateRanges(lostKeys...)
	c.killNode(c.survivor, true)
	staged := c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 100), true)
	c.sendWrites(staged.encodeCommit())
	c.loseDisks()
	return staged
}

// One gateway runs the release. The other sends the commit of a lock while the rollback of that lock is on the network.
func TestKnownBugCommitDuringItsRollbackAppliesAPartOfATransfer(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery detects a delayed commit that arrives during its rollback, but does not undo it", partialTransferMessage, func(t *testing.T) {
		c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2)
		staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey())
		key := staged.secondaryKeys[0]
		rollback, commit := mvcc.AppendResolveLock(nil, key, staged.start, 0), mvcc.AppendResolveLock(nil, key, staged.start, staged.commit)
		route, isCommitSent := c.World.Route, false
		c.World.Route = func(from, to string, frame []byte) []time.Duration {
			senderIndex := slices.IndexFunc(c.Gateways, func(g *Gateway) bool { return g.Process.GetName() == from })
			if senderIndex < 0 || !bytes.Contains(frame, rollback) {
				return route(from, to, frame)
			}
			isCommitSent = true
			other := c.Gateways[1-senderIndex]
			other.Process.Post(func() {
				other.Transactions.ExecuteOperation(protocol.KindWrite, key, commit, other.Process.Now()+time.Second, func(mvcc.Status, []byte, error) {})
			})
			return []time.Duration{50 * time.Millisecond}
		}
		_, err := c.runCommand()
		require.True(t, isCommitSent)
		if err != nil {
			require.ErrorContains(t, err, "has arrived during its rollback")
			_, err = c.runCommand()
			t.Logf("the repeated command has error=%v", err)
		}
		c.World.RunFor(recoveryDuration)
		c.requireZeroBalanceSum()
	})
}

// The nodes answer the lock survey as b2df62df does, which reads it as a survey without locks.
func TestKnownBugRecoveryBesideAnEarlierReleaseAppliesAPartOfATransfer(t *testing.T) {
	knownbug.ExpectFailure(t, "a range recovery does not find the locks of an attempt without a record on a node of an earlier release", partialTransferMessage, func(t *testing.T) {
		c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
		staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey(), keyspace.TableEvidence.GetStartKey())
		key := keyspace.TableAccount.GetStartKey()
		for _, n := range c.Nodes {
			n.Process.Handler = operationReplacer{n.Process.Handler, mvcc.AppendLockSurvey(nil, key), mvcc.AppendSurvey(nil, key, nil)}
		}
		c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
			if step == kaldenv1.RecoverRangesRequest_RELEASE {
				c.commitFirstSecondary(staged)
			}
			return false
		}
		c.requireRecovery(false)
		c.requireZeroBalanceSum()
	})
}

// operationReplacer replaces an operation in each request frame with one of the same length.
type operationReplacer struct {
	transport.Handler
	original, replacement []byte
}

func (h operationReplacer) HandleFrame(peer string, frame []byte) {
	if bytes.HasPrefix(frame, []byte{protocol.FrameRequest}) {
		frame = bytes.ReplaceAll(frame, codec.AppendBytes(nil, h.original), codec.AppendBytes(nil, h.replacement))
	}
	h.Handler.HandleFrame(peer, frame)
}
