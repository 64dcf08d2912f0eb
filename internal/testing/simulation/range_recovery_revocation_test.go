package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/kv/txn"
	"github.com/kalden/kalden/internal/network/versions"
)

// A gateway with a revoked key signs nothing, but still answers lookups.

// unannouncedRevocation is the txn.Handler of a revocation by a release of wire version 3.
type unannouncedRevocation struct {
	change *evidence.KeyChange
	done   func(txn.Result, error)
}

func (r unannouncedRevocation) AppendEvidence(buffer []byte, startTimestamp uint64) []byte {
	stored := r.change.AppendStored(buffer, startTimestamp, "admin")
	stored[len(buffer)+1] = evidence.RecordVersion
	return stored
}

func (r unannouncedRevocation) Finish(result txn.Result) { r.done(result, result.Err) }

func (c *rangeLossTest) revokeKeyWithoutAnnouncement(_, revoked *Gateway) {
	change := evidence.RevokeKey(c.RootKey, revoked.RecordSigner.GetCertificate())
	require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
		_, err := eventloop.Await(admin.Task, func(done func(txn.Result, error)) {
			g.Transactions.Execute(&txn.Transaction{
				Digest: change.ComputeDigest(), Fingerprint: sealer.ComputeKeyChangeFingerprint(change),
				Deadline: admin.Deadline, Handler: unannouncedRevocation{change, done}, IsPresigned: true,
			})
		})
		return err
	}))
}

func TestFreshDirectoryDoesNotHideGatewayWithRevokedKey(t *testing.T) {
	for name, revokeKey := range map[string]func(*rangeLossTest, *Gateway, *Gateway){
		"announced": (*rangeLossTest).revokeKey, "unannounced": (*rangeLossTest).revokeKeyWithoutAnnouncement,
	} {
		t.Run(name, func(t *testing.T) {
			c := startTotalLossTest(t, 2)
			revoked := c.Gateways[1]
			revokeKey(c, c.Gateways[0], revoked)
			c.World.RunFor(10 * time.Second)
			c.killNode(c.survivor, true)
			c.World.RunFor(3 * time.Second)
			revoked.Process.Kill(true)
			c.Gateways[1] = &Gateway{name: revoked.name, RecordSigner: evidence.CertifyKey(c.RootKey, evidence.DeriveKey("rotated"), evidence.PurposeRecords, revoked.name)}
			c.startGateway(c.Gateways[1])
			require.NoError(t, c.WaitUntilReady(stageTimeout))
			c.loseDisks()
			report, err := c.runCommand()
			require.ErrorContains(t, err, "--accept-loss")
			require.Contains(t, fmt.Sprint(report.LossReasons), revoked.name+" has restarted")
		})
	}
}

// registerGateway also raises the cluster version, as the check-ins of real processes do.
func (c *rangeLossTest) registerGateway(name string) {
	const version = versions.Latest
	processes := []placement.Process{{Name: name, IsGateway: true, Version: version}}
	for _, n := range c.Nodes {
		processes = append(processes, placement.Process{Name: n.Name, Version: version})
	}
	require.NoError(c.t, runTask(c.run, stageTimeout, func(_ *Gateway, admin placement.Client) (err error) {
		for view := (placement.ClusterView{}); view.Version != version && err == nil; admin.Task.Sleep(time.Second) {
			for index := 0; index < len(processes) && err == nil; index++ {
				view, err = admin.CheckIn(processes[index])
			}
		}
		return err
	}))
}

// If the gateway is removed after the loss, only its lookup has shown the unanswered commit.
func TestRecoveryReportsAnswersOfRemovedGatewayWithRevokedKey(t *testing.T) {
	for _, order := range []string{"removal first", "loss first", "loss before permanent removal"} {
		t.Run(order, func(t *testing.T) {
			isRemovedFirst := order == "removal first"
			c := startSeededIdleLossTest(t, 1, ClusterOptions{NodeCount: 6, Bootstrap: placement.BootstrapOptions{RangesPerTable: 2}}, 2)
			sender, revoked := c.Gateways[0], c.Gateways[1]
			removeGateway := func() {
				revoked.Process.Kill(true)
				c.Gateways = c.Gateways[:1]
				c.World.RunFor(10 * time.Second)
				require.NoError(t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
					if order == "loss before permanent removal" {
						return admin.RaiseGatewayGeneration(revoked.name, 1, false, g.Transactions)
					}
					return admin.RemoveGateway(revoked.name, false, g.Transactions)
				}))
			}
			c.registerGateway(revoked.name)
			c.revokeKey(sender, revoked)
			if c.World.RunFor(5 * time.Second); isRemovedFirst {
				removeGateway()
			}
			c.separateRanges(keyspace.TableRequest.GetStartKey())
			c.lostKeys = nil
			c.moveSystemRangesOffVictims()
			c.killNode(c.survivor, true)
			c.postTransfer(findRequestKey("first", true), 1)
			requestKey, route := findRequestKey("unanswered", true), c.World.Route
			c.sendUnansweredTransfer(sender, requestKey, "payee", true)
			var shown *kaldenv1.TransferResult
			if !isRemovedFirst {
				startFixtureCall(revoked, &kaldenv1.GetRequestRequest{RequestKey: requestKey}, func(response proto.Message, _ error) {
					shown, _ = response.(*kaldenv1.TransferResult)
				})
				c.World.RunUntil(time.Second, func() bool { return shown != nil })
				require.Equal(t, kaldenv1.Outcome_COMMITTED, shown.GetOutcome())
			}
			c.loseDisks()
			if c.World.Route = route; shown != nil {
				removeGateway()
			}
			report := c.requireRecovery(shown != nil)
			require.Len(t, report.UndecidedAttempts, 1)
			require.Equal(t, shown != nil, slices.ContainsFunc(report.LossReasons, func(reason string) bool { return strings.Contains(reason, "has been removed") }))
		})
	}
}

func (c *rangeLossTest) listOtherNodes() []*Node {
	return slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n == c.survivor || slices.Contains(c.victims, n) })
}

func (c *rangeLossTest) moveSystemRangesOffVictims() {
	others := c.listOtherNodes()
	c.moveTo(keyspace.TablePlacement.GetStartKey(), others)
	c.moveTo(keyspace.TableOracle.GetStartKey(), others)
}

func TestRecoveryRefusesBackupOfRevokedKey(t *testing.T) {
	c := startTotalLossTest(t, 1)
	stolen := evidence.CertifyKey(c.RootKey, evidence.DeriveKey("stolen"), evidence.PurposeCheckpoints, evidence.AttestingKeyName)
	c.revokeKeyWithoutAnnouncement(nil, &Gateway{RecordSigner: stolen})
	c.takeAttestedBackup()
	c.loseDisks()
	ownKeyIDs := c.command.Backup.SignerKeyIDs
	c.command.Backup.SignerKeyIDs = []evidence.KeyID{ownKeyIDs[0], stolen.GetKeyID()}
	_, err := c.runCommand()
	require.ErrorContains(t, err, "signed by the revoked key "+stolen.GetKeyID().String())
	c.command.Backup.SignerKeyIDs = ownKeyIDs
	c.requireRecovery(false)
}
