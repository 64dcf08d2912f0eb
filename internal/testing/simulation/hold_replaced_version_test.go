package simulation

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
)

func TestReplacedVersionOfAHoldKeepsItsCommit(t *testing.T) {
	for name, timeoutSeconds := range map[string]uint32{"expiry": 3, "late void": 3600} {
		for age, options := range map[string]ClusterOptions{"hot": {NodeCount: 9}, "archived": {NodeCount: 9, Archive: frequentPasses}} {
			t.Run(name+"/"+age, func(t *testing.T) {
				c := startIdleLossTest(t, options, 1)
				staged := c.replaceUndecidedVersion(timeoutSeconds)
				c.crashGateway(c.Gateways[0])
				c.World.RunFor(10 * time.Second)
				require.Equal(t, staged.commit, c.findBackupCommit(staged.start), "a backup omits the update")

				c.loseDisks()
				report, err := c.recoverRanges()
				require.NoError(t, err)
				require.Empty(t, report.UndecidedAttempts)
				c.World.RunFor(recoveryDuration)
				stored := callGateway[*kaldenv1.TransferEvidence](t, c.run, &kaldenv1.GetEvidenceRequest{TransferId: staged.start})
				require.Equal(t, staged.commit, stored.CommitTimestamp)
				c.requireValidLog()
			})
		}
	}
}

// findBackupCommit returns the commit timestamp that a round of a backup finds for an undecided attempt, or 0.
func (c *rangeLossTest) findBackupCommit(startTimestamp uint64) (commitTimestamp uint64) {
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		page, err := g.Backup.ScanUnsealed(admin.Task, &kaldenv1.ScanUnsealedRequest{UndecidedTimestamps: []uint64{startTimestamp}}, admin.Deadline)
		if err != nil || len(page.Leaves) == 0 {
			return err
		}
		leaf, err := evidence.ParseLeaf(page.Leaves[0])
		commitTimestamp = leaf.CommitTimestamp
		return err
	}))
	return commitTimestamp
}

// replaceUndecidedVersion returns an update of a hold that has committed only in its cell, whose primary no resolver can read, and that an expiry or a void has replaced.
// The commit of its evidence lock is lost for as long as the gateway runs.
func (c *rangeLossTest) replaceUndecidedVersion(timeoutSeconds uint32) *stagedAttempt {
	t := c.t
	c.separateRanges(keyspace.TableRequest.GetStartKey())
	hold := callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.CreateHoldRequest{
		RequestKey: "hold", DebitAccountId: "payee", CreditAccountId: "payer", Amount: 7, Currency: "EUR", TimeoutSeconds: timeoutSeconds,
	})
	digest, route := mvcc.Digest{1, 2, 3, 4, 5, 6, 7, 8}, c.World.Route
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		isReplica := slices.ContainsFunc(append([]*Node{c.survivor}, c.victims...), func(n *Node) bool { return n.Process.GetName() == from })
		if strings.Contains(from, "node") && !isReplica && bytes.Contains(frame, digest[:]) && frame[0] == protocol.FrameRequest {
			return nil
		}
		return route(from, to, frame)
	}
	c.World.RunFor(100 * time.Millisecond)
	change := evidence.HoldChange{
		HoldID: hold.TransferId, ExpireTimestamp: hold.TransferId + uint64(timeoutSeconds)*uint64(time.Second), PreviousID: hold.TransferId, Remaining: 7, UpdatedAmount: 7,
	}
	staged := c.stageAttempt(evidence.Record{
		Header: evidence.Header{RequestDigest: digest, Salt: [evidence.SaltSize]byte{1}}, Type: evidence.TypeHoldUpdate, HoldUpdate: &evidence.HoldUpdate{HoldChange: change, DebitAccountID: "payee"},
	}, true)
	dropped, laterRoute := encodeEvidenceCommit(keyspace.AppendEvidenceKey(nil, 0, staged.start), staged), c.World.Route
	firstProcess := c.Gateways[0].Process
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if firstProcess.IsAlive() && bytes.Contains(frame, dropped) {
			return nil
		}
		return laterRoute(from, to, frame)
	}
	c.sendWrites(staged.encodeCommit())
	if c.commitFirstSecondary(staged); timeoutSeconds > 3 {
		c.World.RunFor(70 * time.Second)
		callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.VoidHoldRequest{RequestKey: "void", HoldId: hold.TransferId})
	}
	c.World.RunFor(10 * time.Second)
	require.Zero(t, c.readPayee().Held)
	return staged
}
