package simulation

import (
	"bytes"
	"cmp"
	"encoding/json"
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
	"github.com/kalden/kalden/internal/server/gateway/recovery"
)

const (
	partialCommitMessage = "has arrived during its rollback"
	unlistedLocksMessage = "restart the remaining nodes with this release"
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

// commitDuringRollback has the other of two gateways send the commit of the lock of key while the rollback of that lock is on the network.
func (c *rangeLossTest) commitDuringRollback(staged *stagedAttempt, key []byte) {
	rollback, commit := mvcc.AppendResolveLock(nil, key, staged.start, 0), mvcc.AppendResolveLock(nil, key, staged.start, staged.commit)
	route := c.World.Route
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		senderIndex := slices.IndexFunc(c.Gateways, func(g *Gateway) bool { return g.Process.GetName() == from })
		if senderIndex < 0 || !bytes.Contains(frame, rollback) {
			return route(from, to, frame)
		}
		other := c.Gateways[1-senderIndex]
		other.Process.Post(func() {
			other.Transactions.ExecuteOperation(protocol.KindWrite, key, commit, other.Process.Now()+time.Second, func(mvcc.Status, []byte, error) {})
		})
		return []time.Duration{50 * time.Millisecond}
	}
}

func TestNoRepetitionReleasesAPartOfATransfer(t *testing.T) {
	for name, isEvidence := range map[string]bool{"account": false, "evidence": true} {
		t.Run(name, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2)
			staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey())
			key := staged.secondaryKeys[0]
			if isEvidence {
				key = keyspace.AppendEvidenceKey(nil, 0, staged.start)
			}
			c.commitDuringRollback(staged, key)
			for range 3 {
				_, err := c.runCommand()
				require.ErrorContains(t, err, partialCommitMessage)
				c.requireNoRelease()
				c.restartGateways()
				c.World.RunFor(time.Second)
			}
		})
	}
}

// The release times out, and only its rollback of the second account arrives.
func TestRepetitionCompletesAnInterruptedRollback(t *testing.T) {
	for name, isCommitEarly := range map[string]bool{"commit after the repetition": false, "commit before the repetition": true} {
		t.Run(name, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
			staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey())
			rollback, route := mvcc.AppendResolveLock(nil, staged.secondaryKeys[0], staged.start, 0), c.World.Route
			c.World.Route = func(from, to string, frame []byte) []time.Duration {
				if bytes.Contains(frame, rollback) {
					return nil
				}
				return route(from, to, frame)
			}
			_, err := c.runCommand()
			require.Error(t, err)
			c.World.Route = route
			c.restartGateways()
			c.World.RunFor(time.Second)
			c.sendWrites(mvcc.AppendResolveLock(nil, staged.secondaryKeys[1], staged.start, 0))
			if isCommitEarly {
				c.commitFirstSecondary(staged)
				_, err = c.runCommand()
				require.ErrorContains(t, err, partialCommitMessage)
				return
			}
			_, err = c.runCommand()
			require.NoError(t, err)
			c.commitFirstSecondary(staged)
			c.World.RunFor(recoveryDuration)
			require.Zero(t, c.readPayee().Balance)
			c.requireZeroBalanceSum()
		})
	}
}

// replaceOperation has all running nodes execute replacement instead of original, until restore is called.
func (c *rangeLossTest) replaceOperation(original, replacement []byte) (restore func()) {
	handlers := map[*Node]transport.Handler{}
	for _, n := range c.Nodes {
		handlers[n], n.Process.Handler = n.Process.Handler, operationReplacer{n.Process.Handler, original, replacement}
	}
	return func() {
		for n, handler := range handlers {
			n.Process.Handler = handler
		}
	}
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

// answerAsEarlierRelease has the nodes answer the lock survey as b2df62df does, which reads it as a survey without locks.
// With isAnnounced, their answers to a recovery query show that release too.
func (c *rangeLossTest) answerAsEarlierRelease(isAnnounced bool) (upgradeNodes func()) {
	key, route := keyspace.TableAccount.GetStartKey(), c.World.Route
	restoreHandlers := c.replaceOperation(mvcc.AppendLockSurvey(nil, key), mvcc.AppendSurvey(nil, key, nil))
	c.World.Route = func(from, to string, frame []byte) []time.Duration {
		if index := bytes.Index(frame, []byte(`"creation":1`)); isAnnounced && index >= 0 {
			copy(frame[index:], `"creation":0`)
		}
		return route(from, to, frame)
	}
	return func() {
		restoreHandlers()
		c.World.Route = route
	}
}

func TestRecoveryWaitsForTheUpgradeOfANodeWithUnlistedLocks(t *testing.T) {
	for name, isAnnounced := range map[string]bool{"before the exclusion": true, "in the replay": false} {
		t.Run(name, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
			staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey(), keyspace.TableEvidence.GetStartKey())
			upgradeNodes := c.answerAsEarlierRelease(isAnnounced)
			c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
				if step == kaldenv1.RecoverRangesRequest_RELEASE {
					c.commitFirstSecondary(staged)
				}
				return false
			}
			_, err := c.runCommand()
			require.ErrorContains(t, err, unlistedLocksMessage)
			require.Equal(t, isAnnounced, len(c.survivor.GetStore().ListAbandonedStores()) == 0)
			upgradeNodes()
			c.requireRecovery(false)
			require.Zero(t, c.readPayee().Balance)
			c.requireZeroBalanceSum()
		})
	}
}

func TestRecoveryBesideAnEarlierReleaseWithoutLocksIsNotRefused(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.TableRequest.GetStartKey(), keyspace.TableEvidence.GetStartKey())
	c.killNode(c.survivor, true)
	c.postTransfer("payment", 100)
	c.World.RunFor(time.Second)
	c.loseDisks()
	c.answerAsEarlierRelease(true)
	c.requireRecovery(false)
	require.EqualValues(t, 100, c.readPayee().Balance)
}

// newCommandBesideEarlierGateway has the first gateway, which gets each step without a URL, act as that of b2df62df: it describes no
// EvictedTimestamps, and ignores RolledBackIDs.
func (c *rangeLossTest) newCommandBesideEarlierGateway() *recovery.Command {
	deleteField := func(encoded []byte, name string) []byte {
		var fields map[string]json.RawMessage
		require.NoError(c.t, json.Unmarshal(encoded, &fields))
		delete(fields, name)
		return protocol.EncodeJSON(fields)
	}
	command := c.newCommand()
	sendStep, earlierURL := command.SendStep, command.GatewayURLs[0]
	command.SendStep = func(url string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
		if url = cmp.Or(url, earlierURL); url == earlierURL {
			request.Sources = deleteField(request.Sources, "RolledBackIDs")
		}
		response, err := sendStep(url, request)
		if err == nil && url == earlierURL && request.Step == kaldenv1.RecoverRangesRequest_DESCRIBE_GATEWAY {
			response.GatewayState = deleteField(response.GatewayState, "EvictedTimestamps")
		}
		return response, err
	}
	return command
}

// checkCommitAfterRelease runs command, just after which the commit of one account of staged arrives.
func (c *rangeLossTest) checkCommitAfterRelease(command *recovery.Command, staged *stagedAttempt) {
	_, err := c.runCommandOnce(command)
	require.NoError(c.t, err)
	c.commitFirstSecondary(staged)
	c.World.RunFor(recoveryDuration)
	c.requireZeroBalanceSum()
}

func TestRecoveryPrefersAnUpgradedGateway(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 2)
	staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey())
	c.checkCommitAfterRelease(c.newCommandBesideEarlierGateway(), staged)
}

func TestRollbackOfARecoveryNeedsAnUpgradedGateway(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	staged := c.commitOnVictims(keyspace.TableRequest.GetStartKey())
	for range 2 {
		_, err := c.runCommandOnce(c.newCommandBesideEarlierGateway())
		require.ErrorIs(t, err, recovery.ErrRefused)
		require.ErrorContains(t, err, "every gateway that answers runs an earlier release")
		c.World.RunFor(recoveryDuration)
	}
	c.checkCommitAfterRelease(c.newCommand(), staged)
}
