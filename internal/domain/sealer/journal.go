package sealer

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math/bits"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// journalID is the journal of the sealed log. Item i describes full bundle i.
	journalID = 0
	// journalFormat is the version of the head and of the items.
	journalFormat = 1
)

// Head is the replicated state of the log. It is immutable once shared.
type Head struct {
	Format int `json:"format"`
	// RootKey and TailCount, the initial number of tails, are fixed by the first gateway. A gateway that differs signs nothing.
	RootKey   []byte `json:"root_key"`
	TailCount int    `json:"tail_count"`
	// SealerID identifies the gateway incarnation that wrote the head, and will write the next.
	SealerID uint64 `json:"sealer_id"`
	// IsIdle reports that the last round found no record, so the next follows after idleInterval.
	IsIdle bool `json:"is_idle"`

	SignedCheckpoint []byte        `json:"signed_checkpoint"`
	Tree             evidence.Tree `json:"tree"`
	// Timestamp is the bound: the tree holds exactly the records with a commit timestamp up to it.
	Timestamp uint64 `json:"timestamp"`
	// RescanTimestamp is at most the start timestamp of every record that is not in the tree.
	RescanTimestamp uint64 `json:"rescan_timestamp"`
	// PartialBundle holds the transfer IDs of the leaves after the last full bundle.
	PartialBundle []uint64 `json:"partial_bundle"`
	// RevokedKeys lists the checkpoint keys whose revocation is in the tree.
	RevokedKeys []evidence.KeyID `json:"revoked_keys"`
	// ActiveKeys has the fingerprint of each certificate in the tree whose revocation is not. It lacks those
	// that were sealed under storage format 1.
	ActiveKeys map[evidence.KeyID][]byte `json:"active_keys"`
	// UncommittedFrom is the timestamp from which the evidence table has every refusal and cancellation.
	// Storage format 1 wrote none there. In its heads this is zero, and the next round sets it for good.
	UncommittedFrom uint64 `json:"uncommitted_from"`
	// AnnouncedFrom is a timestamp above which every revocation of a signing key is announced through the oracle. It
	// is zero until a round sets it for good.
	AnnouncedFrom uint64 `json:"announced_from,omitempty"`
	// LacksRevocations is set only if the tree has no revocation of a signing key. A restore and earlier releases omit it.
	LacksRevocations bool `json:"lacks_revocations,omitempty"`
	// IsFork is set if a restore has created the log without fencing the original, which may go on.
	IsFork bool `json:"is_fork,omitempty"`
	// IsRestored is set if a restore has created the log. Earlier releases did not set it.
	IsRestored bool `json:"is_restored,omitempty"`
	// Snapshot is zero unless that restore started from a snapshot.
	Snapshot SnapshotPosition `json:"snapshot,omitzero"`

	// version is that of the journal. It is zero, like every field, before the first append.
	version uint64
	// itemCount and encoded are those of the stored head.
	itemCount uint64
	encoded   []byte
}

// isNewerThan orders by the bound first, because a journal that was set back can reach a version again with other content.
func (h *Head) isNewerThan(other *Head) bool {
	return cmp.Or(cmp.Compare(h.Timestamp, other.Timestamp), cmp.Compare(h.version, other.version)) > 0
}

// SnapshotPosition is the cutoff of a state snapshot, and the number of records that committed by it.
type SnapshotPosition struct {
	Timestamp uint64 `json:"timestamp"`
	TreeSize  uint64 `json:"tree_size"`
	// CatalogDigest, in a Head, identifies that snapshot and the earlier ones that the restore has accepted.
	CatalogDigest string `json:"catalog_digest,omitempty"`
}

func (h *Head) hasActiveKey(signer *evidence.Signer) bool {
	return bytes.Equal(h.ActiveKeys[signer.GetKeyID()], ComputeKeyChangeFingerprint(signer.GetCertificate()))
}

// applyKeyChange may be called only before h is shared.
func (h *Head) applyKeyChange(change *evidence.KeyChange) {
	keyID := change.GetKeyID()
	if change.Action == evidence.ActionCertify {
		h.ActiveKeys[keyID] = ComputeKeyChangeFingerprint(change)
	}
	if change.Action != evidence.ActionRevoke {
		return
	}
	delete(h.ActiveKeys, keyID)
	if change.Purpose == evidence.PurposeCheckpoints {
		h.RevokedKeys = append(h.RevokedKeys, keyID)
	} else {
		h.LacksRevocations = false
	}
}

func decodeHead(stored txn.JournalHead) (*Head, error) {
	head := &Head{version: stored.Version, itemCount: stored.ItemCount, encoded: bytes.Clone(stored.Value)}
	if err := json.Unmarshal(stored.Value, head); err != nil {
		return nil, fmt.Errorf("decode head of the sealed log: %w", err)
	}
	if head.Format != journalFormat {
		return nil, fmt.Errorf("sealed log has format=%d, but this binary supports %d", head.Format, journalFormat)
	}
	return head, nil
}

// bundle is the journal item of evidence.BundleSize leaves. The leaves and the hashes below
// evidence.BundleHeight are recomputed from the evidence rows.
type bundle struct {
	lastCommitTimestamp uint64
	// hashes[i] is the root of the subtree of height evidence.BundleHeight+i that ends with the bundle.
	hashes      []tlog.Hash
	transferIDs []uint64
}

func (b *bundle) encodeBundle() []byte {
	encoded := codec.AppendUint64(append(make([]byte, 0, 1024), journalFormat), b.lastCommitTimestamp)
	encoded = codec.AppendUvarint(encoded, len(b.hashes))
	for _, hash := range b.hashes {
		encoded = append(encoded, hash[:]...)
	}
	previousID := b.lastCommitTimestamp
	for _, transferID := range b.transferIDs {
		encoded, previousID = binary.AppendVarint(encoded, int64(transferID-previousID)), transferID
	}
	return encoded
}

// checkIndex fails unless b has as many hashes as subtrees end with the bundle at bundleIndex.
func (b *bundle) checkIndex(bundleIndex uint64) error {
	if expectedCount := bits.TrailingZeros64(bundleIndex+1) + 1; len(b.hashes) != expectedCount {
		return fmt.Errorf("%w: bundle %d has hash_count=%d, expected %d", errDamagedLog, bundleIndex, len(b.hashes), expectedCount)
	}
	return nil
}

func decodeBundle(encoded []byte) (bundle, error) {
	reader := codec.NewReader(encoded)
	if format := reader.ReadUint8(); format != journalFormat {
		return bundle{}, fmt.Errorf("bundle has format=%d, but this binary supports %d", format, journalFormat)
	}
	decoded := bundle{lastCommitTimestamp: reader.ReadUint64(), hashes: make([]tlog.Hash, reader.ReadCount())}
	for index := range decoded.hashes {
		copy(decoded.hashes[index][:], reader.ReadFixed(tlog.HashSize))
	}
	decoded.transferIDs = make([]uint64, evidence.BundleSize)
	previousID := decoded.lastCommitTimestamp
	for index := range decoded.transferIDs {
		previousID += uint64(reader.ReadVarint())
		decoded.transferIDs[index] = previousID
	}
	return decoded, reader.Finish()
}
