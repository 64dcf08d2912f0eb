// Package attestation authenticates what a backup has beside the signed log: its refusals, cancellations, unsealed records and manifest.
//
// A gateway answers each page of a backup's scans with a signed State, which the writer passes to the next scan. The gateway
// extends a State only by the page that must follow it, so neither the writer nor its store can omit an outcome.
package attestation

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"

	"golang.org/x/mod/sumdb/tlog"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// SegmentRequestCount is the number of requests in a full segment, which has about 1 MB. It is part of the
// format: a gateway and a repair must divide an interval as its round did.
const SegmentRequestCount = 1 << 14

// Digest is a hash chain, in hexadecimal. That of no element is empty.
type Digest string

func (d Digest) appendElement(name string, values ...uint64) Digest {
	content := fmt.Appendf(nil, "%s\n%q\n", d, name)
	for _, value := range values {
		content = binary.BigEndian.AppendUint64(content, value)
	}
	return Digest(fmt.Sprintf("%x", sha256.Sum256(content)))
}

// AddSegment appends the segment with the hexadecimal SHA-256 hash. Both bounds of its scan are zero for unsealed outcomes.
func (d Digest) AddSegment(hash string, minTimestamp, maxTimestamp uint64) Digest {
	return d.appendElement(hash, minTimestamp, maxTimestamp)
}

// AddTimestamps appends each of timestamps.
func (d Digest) AddTimestamps(timestamps []uint64) Digest {
	for _, timestamp := range timestamps {
		d = d.appendElement("", timestamp)
	}
	return d
}

// State is the content of an attestation.
type State struct {
	ClusterID string `json:"cluster_id"`
	// Segments has every refusal and cancellation up to Timestamp, at which the log has RootHash.
	Timestamp uint64    `json:"timestamp,string"`
	RootHash  tlog.Hash `json:"root_hash"`
	Segments  Digest    `json:"segments,omitempty"`
	Unsealed  Unsealed  `json:"unsealed,omitzero"`
	// BaseTimestamp is zero unless the backup is partial. Segments then lacks those that started by it.
	BaseTimestamp uint64 `json:"base_timestamp,string,omitempty"`
	// BaseCatalogDigest then vouches for the snapshots up to BaseTimestamp, whose own signing key the cluster may have revoked.
	BaseCatalogDigest string `json:"base_catalog_digest,omitempty"`
	// Head is the newest known one up to Timestamp, and LaterHead one that a later State can take for that. Both may be zero.
	Head      Head `json:"head,omitzero"`
	LaterHead Head `json:"later_head,omitzero"`
	// TailChanges has those that the signer knew, for the recovery of an oracle that has missed some.
	TailChanges []keyspace.TailChange `json:"tail_changes,omitempty"`
	// Scan is zero unless a scan has more pages.
	Scan Scan `json:"scan,omitzero"`
	// IsFork reports that the log descends from a restore with --allow-fork. A gateway of an earlier release omits it.
	IsFork bool `json:"is_fork,omitempty"`
	// Manifest is zero unless AttestManifest has signed this State.
	Manifest Manifest `json:"manifest,omitzero"`
	// KeyID is that of the signer. Open sets it.
	KeyID evidence.KeyID `json:"key_id,string,omitempty"`
}

// Head describes a head of the log. Each record that committed after Timestamp started at MinUnsealedTimestamp or later.
type Head struct {
	Timestamp            uint64 `json:"timestamp,string"`
	MinUnsealedTimestamp uint64 `json:"min_unsealed,string"`
}

// addHead takes the signer's, which is usually ahead of the backup's checkpoint.
func (s *State) addHead(current Head) {
	for _, head := range []Head{s.LaterHead, current} {
		if head.Timestamp > s.Head.Timestamp && head.Timestamp <= s.Timestamp {
			s.Head = head
		}
	}
	if s.LaterHead.Timestamp <= s.Timestamp {
		s.LaterHead = current
	}
}

// Unsealed describes the attempts after the checkpoint that started by Timestamp.
type Unsealed struct {
	Timestamp uint64 `json:"timestamp,string"`
	Segments  Digest `json:"segments,omitempty"`
	// Undecided has the start timestamps of those without an outcome.
	Undecided Digest `json:"undecided,omitempty"`
}

// Scan is the position of an unfinished scan.
type Scan struct {
	// NextPage identifies the only request that continues a scan of an interval.
	NextPage Digest `json:"next_page,omitempty"`
	// SegmentState is the SHA-256 state of the RequestCount requests after the last full segment.
	SegmentState []byte `json:"segment_state,omitempty"`
	RequestCount int    `json:"request_count,omitempty"`
	// Reread has the undecided attempts that were read again, and Remaining those of them that still are. Once
	// Reread equals Unsealed.Undecided, Remaining replaces that.
	Reread    Digest `json:"reread,omitempty"`
	Remaining Digest `json:"remaining,omitempty"`
}

// IsComplete reports whether no scan is unfinished.
func (s *State) IsComplete() bool { return s.Scan.NextPage == "" && s.Scan.Reread == "" }

// Open checks the signature of an attestation. It does not check that the key is unrevoked.
func Open(signed []byte, rootKey ed25519.PublicKey) (state State, err error) {
	content, keyID, err := evidence.OpenAttestation(signed, rootKey)
	if err == nil {
		err = json.Unmarshal(content, &state)
	}
	state.KeyID = keyID
	return state, err
}

// EncodeRequestSegment returns the segment of requests. That of two lists is the concatenation of theirs.
func EncodeRequestSegment(requests []*kaldenv1.UncommittedRequest) ([]byte, error) {
	return proto.Marshal(&kaldenv1.ScanUncommittedRequestsResponse{Requests: requests})
}

// EncodeUnsealedSegment returns the segment of page, which is empty if that has no outcome.
func EncodeUnsealedSegment(page *kaldenv1.ScanUnsealedResponse) ([]byte, error) {
	return proto.Marshal(&kaldenv1.ScanUnsealedResponse{
		Leaves: page.Leaves, Requests: page.Requests, InferredTransferIds: page.InferredTransferIds, ListsInferred: page.ListsInferred && len(page.Leaves) > 0,
	})
}
