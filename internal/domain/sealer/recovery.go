package sealer

import (
	"cmp"
	"encoding/json"
	"errors"
	"math/bits"
	"slices"
	"time"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// recoveredEpochGap exceeds the changes of the attachment that only lost replicas can have had.
	recoveredEpochGap = 1 << 20
	// suffixBundleCount bundles are read in one round trip.
	suffixBundleCount = 64
	// maxSealedIDCount equals the records that eight gateways remember.
	maxSealedIDCount = 1 << 20
	// unknownUncommittedFrom is that of a head that replaces all lost ones: the ledger may be one of storage format 1.
	unknownUncommittedFrom = 0
)

// newRecoverySealer returns a Sealer without tasks or cached state, which may reach a journal range that no other client can.
func (s *Sealer) newRecoverySealer(transactions *txn.Client) *Sealer {
	other := &Sealer{options: s.options, sealerID: s.sealerID, head: &Head{}}
	other.options.Transactions = transactions
	other.createPollers()
	return other
}

// GetCertificates returns those of the gateway's signing key and checkpoint key.
func (s *Sealer) GetCertificates() (records, checkpoints *evidence.KeyChange) {
	return s.options.RecordSigner.GetCertificate(), s.options.CheckpointSigner.GetCertificate()
}

// JournalState is what a range recovery needs of the journal, or of a gateway's memory of it.
type JournalState struct {
	Head       *Head
	Attachment Attachment
	// AttachmentVersion orders the attachments.
	AttachmentVersion uint64
}

// GetJournalState returns the newest head and attachment that the gateway has read.
func (s *Sealer) GetJournalState() JournalState {
	return JournalState{s.head, s.lastAttachment, s.lastAttachment.version}
}

// ReadJournalState reads the stored head and attachment through transactions. It creates a head that the survivor has missed.
func (s *Sealer) ReadJournalState(task *eventloop.Task, transactions *txn.Client, deadline time.Duration) (JournalState, error) {
	other, exclusionCount := s.newRecoverySealer(transactions), s.countExclusions()
	headErr := other.openLog(task, unknownUncommittedFrom)
	if headErr == nil {
		s.confirmHead(other.head, exclusionCount) // The gateway need not wait for the release of the journal.
	}
	_, attachmentErr := other.ReadStoredAttachment(task, deadline)
	return other.GetJournalState(), cmp.Or(headErr, attachmentErr)
}

// DecodeJournalState takes the heads of a replica by journal ID.
func DecodeJournalState(heads map[byte]txn.JournalHead) (state JournalState, err error) {
	if state.Head = new(Head); heads[journalID].Version > 0 {
		state.Head, err = decodeHead(heads[journalID])
	}
	if state.AttachmentVersion = heads[attachmentJournalID].Version; err == nil && state.AttachmentVersion > 0 {
		err = json.Unmarshal(heads[attachmentJournalID].Value, &state.Attachment)
	}
	return state, err
}

func (s *Sealer) rememberSealed(records []txn.Leaf) {
	for index := range records {
		if transferID := records[index].StartTimestamp; s.sealedIDCount < maxSealedIDCount {
			s.sealedIDs = append(s.sealedIDs, transferID)
		} else {
			s.sealedIDs[s.sealedIDCount%maxSealedIDCount] = transferID
		}
		s.sealedIDCount++
	}
}

// ListRecentlySealed returns the IDs of the newest records that this gateway has sealed, and of those that its head names.
// A root hash alone does not tell which of several possible records a log has.
func (s *Sealer) ListRecentlySealed() []uint64 {
	return slices.Concat(s.sealedIDs, s.head.PartialBundle)
}

// VisitSealedSuffix yields the transfer IDs under head that committed after timestamp, and some earlier ones. It returns
// the tree of all other leaves, and the highest commit timestamp among those.
func (s *Sealer) VisitSealedSuffix(
	task *eventloop.Task, transactions *txn.Client, head *Head, timestamp uint64, visit func(transferIDs []uint64),
) (prefix evidence.Tree, lastCommitTimestamp uint64, err error) {
	reader := &logReader{sealer: s, transactions: transactions, task: task, head: head, bundles: map[uint64]bundle{}}
	visit(head.PartialBundle)
	bundleCount := head.Tree.Size / evidence.BundleSize
	for ; bundleCount > 0; bundleCount-- {
		if _, isLoaded := reader.bundles[bundleCount-1]; !isLoaded {
			var indexes []uint64
			// Of the bundles before the snapshot of a restore, only the last may be attached.
			for offset := range min(bundleCount-min(bundleCount-1, head.Snapshot.TreeSize/evidence.BundleSize), suffixBundleCount) {
				indexes = append(indexes, bundleCount-1-offset)
			}
			clear(reader.bundles)
			reader.deadline = s.getDeadline()
			if err := reader.loadBundles(indexes...); err != nil {
				return prefix, 0, err
			}
		}
		last := reader.bundles[bundleCount-1]
		if last.lastCommitTimestamp <= timestamp {
			lastCommitTimestamp = last.lastCommitTimestamp
			break
		}
		visit(last.transferIDs)
	}
	for size := bundleCount * evidence.BundleSize; prefix.Size < size; {
		height := bits.Len64(size-prefix.Size) - 1
		index := getLastBundleIndex(height, prefix.Size>>height)
		reader.deadline = s.getDeadline()
		if err := reader.loadBundles(index); err != nil {
			return prefix, 0, err
		}
		prefix.AppendSubtree(height, reader.bundles[index].hashes[height-evidence.BundleHeight], nil)
	}
	return prefix, lastCommitTimestamp, nil
}

// GetAttachmentKey returns the key of the Attachment.
func GetAttachmentKey() []byte { return keyspace.AppendJournalKey(nil, attachmentJournalID) }

// RestoreReleases replaces the attachment of a journal that may lag, unless restored is nil. It also drops the cosigned
// release, which may be older than one that clients have seen, until the witnesses' next report.
func (s *Sealer) RestoreReleases(task *eventloop.Task, transactions *txn.Client, restored *Attachment, deadline time.Duration) error {
	other := s.newRecoverySealer(transactions)
	stored, err := other.ReadStoredAttachment(task, deadline)
	if err == nil && restored != nil {
		next := *restored
		next.Format, next.Epoch, next.version = journalFormat, max(next.Epoch, stored.Epoch)+recoveredEpochGap, stored.version
		err = other.writeAttachment(task, next, deadline)
	}
	if err != nil {
		return err
	}
	return other.updateCosigning(task, deadline, func(current *Cosigning) { current.Release = Release{} })
}

// SealThrough extends the stored log up to bound through transactions. Records are sealed in commit order, so an old
// head grows into every tree that the range has lost.
func (s *Sealer) SealThrough(task *eventloop.Task, transactions *txn.Client, bound uint64) error {
	other := s.newRecoverySealer(transactions)
	for {
		head, err := other.ReadHead(task, s.getDeadline())
		if err != nil || head.Timestamp >= bound {
			return err
		}
		if head.version == 0 {
			err = other.openLog(task, unknownUncommittedFrom)
		} else {
			scan := roundScan{sealer: other, nextTimestamp: head.RescanTimestamp, maxTimestamp: bound, sealedTimestamp: head.Timestamp, endTime: s.getScanEndTime()}
			var result scanResult
			if result, err = scan.scanTails(task); err == nil {
				_, err = other.appendLeaves(task, head, result)
			}
		}
		if err != nil && !errors.Is(err, txn.ErrJournalConflict) {
			return err
		}
	}
}
