package simulation

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/history"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/placement"
)

// countHistoryRecords returns the number of records before the snapshot in the evidence table, less that in the log.
func (c *restoreStepTest) countHistoryRecords() (excessCount int) {
	const segmentCount = 3
	var treeSize uint64
	for segmentIndex := range uint32(segmentCount) {
		for scan := (&kaldenv1.AuditScanRequest{SegmentCount: segmentCount, SegmentIndex: segmentIndex}); ; {
			require.NoError(c.t, runTask(c.run, stageTimeout, func(g *Gateway, admin placement.Client) error {
				page, err := g.History.CountHistoryRecords(admin.Task, scan, admin.Deadline)
				excessCount, treeSize, scan.PageToken = excessCount+int(page.RecordCount), page.SnapshotTreeSize, page.NextPageToken
				return err
			}))
			if len(scan.PageToken) == 0 {
				break
			}
		}
	}
	return excessCount - int(treeSize)
}

func TestRecordThatIsAddedToTheHistoryIsRefusedOrCounted(t *testing.T) {
	t.Parallel()
	c := startRestoreStepTest(t)
	original, oldSigner, oldCheckpointSigner := c.writeLedger(), c.Gateways[0].RecordSigner, c.checkpointSigner
	c.replaceCluster(nil)
	const transferID = 1000
	signTransfer := func(signer *evidence.Signer, keyID evidence.KeyID, transferID uint64) []byte {
		return signer.SignRecords([][]byte{evidence.AppendTransfer(nil, &evidence.Header{KeyID: keyID, TransferID: transferID, Caller: callers[0]}, &evidence.Transfer{
			Postings: []evidence.Posting{{DebitAccountID: "alice", CreditAccountID: "bank", Amount: 900_000, Currency: "EUR"}},
		})})[0]
	}
	// The row precedes all others of the first interval.
	addRecord := func(page *kaldenv1.AttachHistoryRequest, stored []byte) proto.Message {
		page = proto.CloneOf(page)
		page.Rows = append(codec.AppendBytes(codec.AppendBytes(nil, keyspace.AppendEvidenceKey(nil, 0, transferID)), append(codec.AppendUvarint(nil, 1), stored...)), page.Rows...)
		return page
	}
	otherSigner := evidence.CertifyKey(c.RootKey, evidence.DeriveKey("rehearsal"), evidence.PurposeRecords, "rehearsal")
	c.attachHistory(c.newHistoryOptions(original, func(request proto.Message) (proto.Message, error) {
		page, isPage := request.(*kaldenv1.AttachHistoryRequest)
		if !isPage || page.IsProbe || page.LowTimestamp != 0 || string(page.StartKey) != string(keyspace.TableEvidence.GetStartKey()) {
			return c.callHistoryService(request, c.World.RunFor)
		}
		// These have a false signature, a key of another log, a key for checkpoints, and another ID.
		for index, stored := range [][]byte{
			signTransfer(otherSigner, oldSigner.GetKeyID(), transferID), signTransfer(otherSigner, otherSigner.GetKeyID(), transferID),
			signTransfer(oldCheckpointSigner, oldCheckpointSigner.GetKeyID(), transferID), signTransfer(oldSigner, oldSigner.GetKeyID(), transferID+1),
		} {
			_, err := c.callHistoryService(addRecord(page, stored), c.World.RunFor)
			if !assert.ErrorIs(t, err, sealer.ErrInvalidArgument, "index=%d", index) || !assert.ErrorContains(t, err, "is no record of this log", "index=%d", index) {
				return nil, assert.AnError
			}
		}
		return c.callHistoryService(addRecord(page, signTransfer(oldSigner, oldSigner.GetKeyID(), transferID)), c.World.RunFor)
	}))
	require.Equal(t, 1, c.countHistoryRecords())
}

func removeRequestRows(page *kaldenv1.AttachHistoryRequest) *kaldenv1.AttachHistoryRequest {
	forged := proto.CloneOf(page)
	forged.Rows = nil
	for reader := codec.NewReader(page.Rows); reader.Len() > 0; {
		if key, row := reader.ReadBytes(), reader.ReadBytes(); !keyspace.IsArchiveKey(key) || keyspace.GetTable(keyspace.GetHotKey(key)) != keyspace.TableRequest {
			forged.Rows = codec.AppendBytes(codec.AppendBytes(forged.Rows, key), row)
		}
	}
	return forged
}

func TestHistoryWithoutItsRequestsIsRefused(t *testing.T) {
	t.Parallel()
	c := startRestoreStepTest(t)
	original, refusalCount := c.writeLedger(), 0
	c.historyKey = evidence.DeriveKey("history")
	c.replaceCluster(nil)
	c.attachHistory(c.newHistoryOptions(original, func(request proto.Message) (proto.Message, error) {
		if page, isPage := request.(*kaldenv1.AttachHistoryRequest); isPage && len(removeRequestRows(page).Rows) < len(page.Rows) {
			forged := removeRequestRows(page)
			for _, forged.Signature = range [][]byte{nil, page.Signature, history.SignHistoryPage(evidence.DeriveKey("admin"), forged)} {
				if _, err := c.callHistoryService(forged, c.World.RunFor); !assert.ErrorContains(t, err, "history key") {
					return nil, assert.AnError
				}
				refusalCount++
			}
		}
		return c.callHistoryService(request, c.World.RunFor)
	}))
	require.Positive(t, refusalCount)
	c.checkAnswers()
	require.Zero(t, c.unavailableCount)
}
