package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/versions"
)

func TestReplacedVersionOfAHoldGetsItsEvidence(t *testing.T) {
	for _, version := range []versions.Version{versions.ReplacedCellVersions - 1, versions.ReplacedCellVersions} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) { checkForwardedCommits(t, version) })
	}
}

func checkForwardedCommits(t *testing.T, version versions.Version) {
	for name, timeoutSeconds := range map[string]uint32{"expiry": 3, "late void": 3600} {
		t.Run(name, func(t *testing.T) { checkReplacedVersion(t, version, timeoutSeconds, false, nil) })
	}
	t.Run("late void with an unanswered read", func(t *testing.T) {
		checkReplacedVersion(t, version, 3600, false, func(key []byte, staged *stagedAttempt) []byte { return mvcc.AppendReadLock(nil, key, staged.start) })
	})
	t.Run("late void with an unanswered commit", func(t *testing.T) { checkReplacedVersion(t, version, 3600, false, encodeEvidenceCommit) })
	t.Run("expiry with an unanswered commit", func(t *testing.T) { checkReplacedVersion(t, version, 3, false, encodeEvidenceCommit) })
	t.Run("late void before a crash", func(t *testing.T) { checkReplacedVersion(t, version, 3600, true, nil) })
}

func encodeEvidenceCommit(key []byte, staged *stagedAttempt) []byte {
	return mvcc.AppendResolveLock(nil, key, staged.start, staged.commit)
}

// checkReplacedVersion replaces an update of a hold that has committed only in its cell, and whose primary no resolver can read.
// encodeDropped, unless it is nil, returns the operation on the update's evidence key that is lost until 10 s after the replacement.
// With hasCrash, the gateway crashes at that time.
func checkReplacedVersion(t *testing.T, version versions.Version, timeoutSeconds uint32, hasCrash bool, encodeDropped func(key []byte, staged *stagedAttempt) []byte) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 9}, 1)
	c.Gateways[0].version = versions.NewTracker(version)
	c.restartGateways()
	c.World.RunFor(5 * time.Second)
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
		Header: evidence.Header{RequestDigest: digest}, Type: evidence.TypeHoldUpdate, HoldUpdate: &evidence.HoldUpdate{HoldChange: change, DebitAccountID: "payee"},
	}, true)
	laterRoute := c.World.Route
	if encodeDropped != nil {
		dropped := encodeDropped(keyspace.AppendEvidenceKey(nil, 0, staged.start), staged)
		c.World.Route = func(from, to string, frame []byte) []time.Duration {
			if bytes.Contains(frame, dropped) {
				return nil
			}
			return laterRoute(from, to, frame)
		}
	}
	c.sendWrites(staged.encodeCommit())
	if c.commitFirstSecondary(staged); timeoutSeconds > 3 {
		c.World.RunFor(70 * time.Second)
		callGateway[*kaldenv1.TransferResult](t, c.run, &kaldenv1.VoidHoldRequest{RequestKey: "void", HoldId: hold.TransferId})
	}
	c.World.RunFor(10 * time.Second)
	if hasCrash {
		c.crashGateway(c.Gateways[0])
	}
	if encodeDropped != nil || hasCrash {
		c.World.Route = laterRoute
		c.World.RunFor(10 * time.Second)
	}
	require.Zero(t, c.readPayee().Held)
	require.Greater(t, c.Gateways[0].Sealer.GetLastHead().Timestamp, staged.commit, "the evidence lock of the update still stops the sealer")
}
