package logapply

import (
	"fmt"
	"math"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/ledger"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/kv/txn"
)

// Operation is an mvcc write and the status that it yields if the backup is consistent.
type Operation struct {
	Payload        []byte
	ExpectedStatus mvcc.Status
}

// Batch holds, by table, the writes that repeat a part of the ledger's history.
type Batch [keyspace.TableJournal + 1][]Operation

func (b *Batch) addWrites(table keyspace.Table, payloads ...[]byte) {
	for _, payload := range payloads {
		b[table] = append(b[table], Operation{payload, mvcc.StatusOK})
	}
}

// addSecondary adds a prewrite of key and its commit.
func (b *Batch) addSecondary(leaf *evidence.Leaf, key, prewrite []byte) {
	b.addWrites(keyspace.GetTable(key), prewrite, mvcc.AppendResolveLock(newPayloadBuffer(), key, leaf.TransferID, leaf.CommitTimestamp))
}

// newPayloadBuffer returns a buffer in which a typical operation without evidence fits.
func newPayloadBuffer() []byte { return make([]byte, 0, 80) }

// RecordBatch is a run of records: their writes, except the journal's, their evidence rows and their callers.
type RecordBatch struct {
	Writes  Batch
	rows    []mvcc.Evidence
	Callers map[string]bool
}

// AddJournalWrite adds the write that seals the records of the batch.
func (r *RecordBatch) AddJournalWrite(journal *sealer.Rebuilder) {
	r.Writes.AddJournalAppend(journal.AddRecords(r.rows))
}

// AddJournalAppend adds change.
func (b *Batch) AddJournalAppend(change txn.JournalAppend) {
	key := keyspace.AppendJournalKey(nil, change.JournalID)
	b.addWrites(keyspace.TableJournal, mvcc.AppendJournalAppend(nil, key, 0, change.ExpectedVersion, change.HeadValue, change.Items))
}

// BuildJournalItems seals the records of the batch, and returns the items of the bundles that they complete.
func (r *RecordBatch) BuildJournalItems(journal *sealer.Rebuilder) [][]byte {
	return journal.AddRecords(r.rows).Items
}

// AddRecord adds the transaction that committed the log entry data.
func (r *RecordBatch) AddRecord(data []byte, tailCount int) error {
	leaf, err := evidence.ParseLeaf(data)
	if err != nil {
		return err
	}
	if leaf.HasRequestKey() {
		r.Callers[leaf.Caller] = true
	}
	b, attempt := &r.Writes, &mvcc.Attempt{StartTimestamp: leaf.TransferID, Primary: leaf.RequestDigest}
	fingerprint, err := b.addAccountWrites(&leaf, attempt)
	if err != nil {
		return err
	}
	key := keyspace.AppendRequestKey(nil, leaf.RequestDigest)
	b.addWrites(keyspace.TableRequest, mvcc.AppendPrewriteRequest(newPayloadBuffer(), key, attempt, fingerprint),
		mvcc.AppendCommitRequest(newPayloadBuffer(), key, leaf.TransferID, leaf.CommitTimestamp))
	r.addEvidenceRow(&leaf, data, tailCount)
	return nil
}

// AddEvidence is AddRecord for a record whose effects a snapshot has. It adds only its evidence row and its place in the journal.
func (r *RecordBatch) AddEvidence(data []byte, tailCount int) error {
	leaf, err := evidence.ParseLeaf(data)
	if err == nil {
		r.addEvidenceRow(&leaf, data, tailCount)
	}
	return err
}

func (r *RecordBatch) addEvidenceRow(leaf *evidence.Leaf, data []byte, tailCount int) {
	row, attempt := newEvidenceRow(leaf, data), mvcc.Attempt{StartTimestamp: leaf.TransferID, Primary: leaf.RequestDigest}
	key := keyspace.AppendEvidenceKey(nil, keyspace.GetTailIndex(leaf.TransferID, tailCount), leaf.TransferID)
	r.Writes.addSecondary(leaf, key, mvcc.AppendPrewriteEvidence(newPayloadBuffer(), key, &attempt, row.Value))
	r.rows = append(r.rows, row)
}

// newEvidenceRow requires that leaf was parsed from data.
func newEvidenceRow(leaf *evidence.Leaf, data []byte) mvcc.Evidence {
	_, stored, _ := evidence.CutLeaf(data)
	return mvcc.Evidence{StartTimestamp: leaf.TransferID, CommitTimestamp: leaf.CommitTimestamp, Value: stored}
}

// addAccountWrites adds the record's effect on accounts, and returns the fingerprint of its request.
func (b *Batch) addAccountWrites(leaf *evidence.Leaf, attempt *mvcc.Attempt) ([]byte, error) {
	if leaf.Type == evidence.TypeKeyChange {
		return sealer.ComputeKeyChangeFingerprint(leaf.KeyChange), nil
	}
	writes, err := ledger.PlanRecord(&leaf.Record)
	writes.VisitPrewrites(attempt, func(key, prewrite []byte) { b.addSecondary(leaf, key, prewrite) })
	return writes.Fingerprint[:], err
}

// AddUncommitted adds a refusal or a cancellation. Its prewrite fails if the request has another outcome.
func (b *Batch) AddUncommitted(request *kaldenv1.UncommittedRequest, maxTimestamp uint64, tailCount int) error {
	if len(request.RequestDigest) != keyspace.DigestSize || request.StartTimestamp > maxTimestamp {
		return fmt.Errorf("request_digest=%x with start_timestamp=%d does not belong to a backup up to timestamp %d",
			request.RequestDigest, request.StartTimestamp, maxTimestamp)
	}
	start := request.StartTimestamp
	row := mvcc.UncommittedRequest{Digest: mvcc.Digest(request.RequestDigest), Request: mvcc.Request{
		State: mvcc.RequestRefused, StartTimestamp: start, Timestamp: request.Timestamp, Fingerprint: request.Fingerprint, Reason: request.Reason,
	}}
	key := keyspace.AppendRequestKey(nil, row.Digest)
	b.addWrites(keyspace.TableRequest, mvcc.AppendPrewriteRequest(nil, key, &mvcc.Attempt{StartTimestamp: start}, row.Fingerprint))
	if request.Cancelled {
		// The cancellation was stored, so its lookup has covered any period that a snapshot stands for.
		row.State = mvcc.RequestCancelled
		b[keyspace.TableRequest] = append(b[keyspace.TableRequest], Operation{mvcc.AppendCancelRequest(nil, key, row.Timestamp, math.MaxInt64), mvcc.StatusFinal})
	} else {
		b.addWrites(keyspace.TableRequest, mvcc.AppendRefuseRequest(nil, key, start, row.Timestamp, row.Reason))
	}
	b.addWrites(keyspace.TableEvidence, mvcc.AppendRecordUncommitted(nil, keyspace.AppendEvidenceKey(nil, keyspace.GetTailIndex(start, tailCount), start), &row))
	return nil
}
