package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
)

// Only the lost request range has the commit. That of one secondary lock arrives after the replay has rolled the attempt back.
func TestDelayedCommitOfSecondaryAppliesNoPartOfATransfer(t *testing.T) {
	for name, test := range map[string]struct{ isEvidence, followsRelease bool }{
		"account before the release": {false, false}, "evidence before the release": {true, false},
		"account during the release": {false, true}, "evidence during the release": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
			c.separateRanges(keyspace.TableRequest.GetStartKey())
			c.killNode(c.survivor, true)
			staged := c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 100), true)
			c.sendWrites(staged.encodeCommit())
			c.loseDisks()
			key := staged.secondaryKeys[0]
			if test.isEvidence {
				key = keyspace.AppendEvidenceKey(nil, 0, staged.start)
			}
			sendCommit := func() { c.sendWrites(mvcc.AppendResolveLock(nil, key, staged.start, staged.commit)) }
			command := c.newCommand()
			sendStep := command.SendStep
			command.SendStep = func(url string, request *kaldenv1.RecoverRangesRequest) (*kaldenv1.RecoverRangesResponse, error) {
				isRelease := request.Step == kaldenv1.RecoverRangesRequest_RELEASE
				if isRelease && !test.followsRelease {
					sendCommit()
				}
				response, err := sendStep(url, request)
				if isRelease && test.followsRelease {
					sendCommit()
				}
				return response, err
			}
			report, err := c.runCommandOnce(command)
			require.Len(t, report.UndecidedAttempts, 1)
			require.NoError(t, err)
			c.World.RunFor(recoveryDuration)
			require.Zero(t, c.readPayee().Balance)
			c.requireZeroBalanceSum()
			require.Zero(t, c.requireValidLog().TransferCount)
		})
	}
}

// The survivors of the tail and of the request range have missed the attempt, so no source names its accounts.
func TestDelayedCommitWithoutRecordAppliesNoPartOfATransfer(t *testing.T) {
	c := startIdleLossTest(t, ClusterOptions{NodeCount: 6}, 1)
	c.separateRanges(keyspace.TableRequest.GetStartKey(), keyspace.TableEvidence.GetStartKey())
	c.killNode(c.survivor, true)
	staged := c.stageAttempt(newTransferRecord(mvcc.Digest{1}, 100), true)
	c.sendWrites(staged.encodeCommit())
	c.loseDisks()
	c.stopBefore = func(step kaldenv1.RecoverRangesRequest_Step) bool {
		if step == kaldenv1.RecoverRangesRequest_RELEASE {
			c.commitFirstSecondary(staged)
		}
		return false
	}
	c.requireRecovery(false)
	require.Zero(t, c.readPayee().Balance)
	require.Zero(t, callGateway[*kaldenv1.Account](t, c.run, &kaldenv1.GetAccountRequest{Id: "payer"}).Balance)
}
