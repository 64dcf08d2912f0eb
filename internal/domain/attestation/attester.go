package attestation

import (
	"crypto/sha256"
	"encoding"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/base/keyspace"
)

// ErrSealingResumed reports a first scan of unsealed outcomes after a checkpoint that is no longer the newest.
var ErrSealingResumed = errors.New("sealing has resumed since the backup's checkpoint")

// Attester extends the attestations of one cluster. Its methods return none if the request's is invalid, or is not followed by the page.
type Attester struct {
	Signer    *evidence.Signer
	ClusterID string
	// RevokedKeys, SealedTimestamp and MinUnsealedTimestamp are those of one head of the log.
	RevokedKeys                           []evidence.KeyID
	SealedTimestamp, MinUnsealedTimestamp uint64
	TailChanges                           []keyspace.TailChange
	// SnapshotTimestamp is the cutoff of the snapshot from which the cluster was restored, or zero. A partial backup starts after it.
	SnapshotTimestamp uint64
	// CatalogDigest becomes its State.BaseCatalogDigest.
	CatalogDigest string
	IsFork        bool
}

// openState omits State.Manifest, which describes only one write of the manifest.
func (a *Attester) openState(signed []byte) (state State, isValid bool) {
	state, err := Open(signed, a.Signer.GetCertificate().RootKey)
	state.Manifest = Manifest{}
	return state, err == nil && state.ClusterID == a.ClusterID && !slices.Contains(a.RevokedKeys, state.KeyID)
}

func (a *Attester) signState(state *State) ([]byte, error) {
	state.KeyID, state.TailChanges, state.IsFork = 0, a.TailChanges, a.IsFork
	content, err := json.Marshal(state)
	if err != nil || slices.Contains(a.RevokedKeys, a.Signer.GetKeyID()) {
		return nil, err
	}
	return a.Signer.SignAttestation(content), nil
}

// The kinds of scan.
const (
	scanRequests uint64 = iota
	scanUnsealed
)

// identifyPage returns the Scan.NextPage of a page, which is empty for the first of a scan.
func identifyPage(kind, minTimestamp, maxTimestamp uint64, pageToken []byte) Digest {
	if len(pageToken) == 0 {
		return ""
	}
	return Digest("").appendElement(string(pageToken), kind, minTimestamp, maxTimestamp)
}

// AttestRequests returns the attestation after page. rootHash is that of the log at scan.MaxTimestamp, and only the last page needs it.
func (a *Attester) AttestRequests(scan *kaldenv1.ScanUncommittedRequestsRequest, page *kaldenv1.ScanUncommittedRequestsResponse, rootHash tlog.Hash) ([]byte, error) {
	state, isValid := State{ClusterID: a.ClusterID}, true
	if len(scan.Attestation) > 0 {
		state, isValid = a.openState(scan.Attestation)
	} else if scan.MinTimestamp == a.SnapshotTimestamp+1 {
		state.Timestamp, state.BaseTimestamp, state.BaseCatalogDigest = a.SnapshotTimestamp, a.SnapshotTimestamp, a.CatalogDigest
	}
	if !isValid || state.Scan.Reread != "" || scan.MinTimestamp != state.Timestamp+1 ||
		state.Scan.NextPage != identifyPage(scanRequests, scan.MinTimestamp, scan.MaxTimestamp, scan.PageToken) {
		return nil, nil
	}
	if err := state.addRequests(scan, page); err != nil {
		return nil, err
	}
	if state.Scan.NextPage = identifyPage(scanRequests, scan.MinTimestamp, scan.MaxTimestamp, page.NextPageToken); state.Scan.NextPage == "" {
		state.Timestamp, state.RootHash, state.Scan = scan.MaxTimestamp, rootHash, Scan{}
		state.addHead(Head{a.SealedTimestamp, a.MinUnsealedTimestamp})
	}
	return a.signState(&state)
}

// addRequests computes the hashes of the segments that a writer stores.
func (s *State) addRequests(scan *kaldenv1.ScanUncommittedRequestsRequest, page *kaldenv1.ScanUncommittedRequestsResponse) (err error) {
	segment := sha256.New()
	if s.Scan.RequestCount > 0 {
		err = segment.(encoding.BinaryUnmarshaler).UnmarshalBinary(s.Scan.SegmentState)
	}
	for requests := page.Requests; err == nil; {
		count := min(len(requests), SegmentRequestCount-s.Scan.RequestCount)
		var content []byte
		content, err = EncodeRequestSegment(requests[:count])
		segment.Write(content)
		requests, s.Scan.RequestCount = requests[count:], s.Scan.RequestCount+count
		if s.Scan.RequestCount == 0 || s.Scan.RequestCount < SegmentRequestCount && len(page.NextPageToken) > 0 {
			break
		}
		s.Segments, s.Scan.RequestCount = s.Segments.AddSegment(fmt.Sprintf("%x", segment.Sum(nil)), scan.MinTimestamp, scan.MaxTimestamp), 0
		segment.Reset()
	}
	if err == nil {
		s.Scan.SegmentState, err = segment.(encoding.BinaryMarshaler).MarshalBinary()
	}
	return err
}

// AttestUnsealed returns the attestation after page.
func (a *Attester) AttestUnsealed(scan *kaldenv1.ScanUnsealedRequest, page *kaldenv1.ScanUnsealedResponse) ([]byte, error) {
	state, isValid := a.openState(scan.Attestation)
	switch unsealed := &state.Unsealed; {
	case !isValid:
		return nil, nil
	case scan.DiscardsOutcomes:
		isValid, *unsealed = state.IsComplete(), Unsealed{}
	case len(scan.UndecidedTimestamps) > 0:
		isValid = state.Scan.NextPage == ""
		state.Scan.Reread, state.Scan.Remaining = state.Scan.Reread.AddTimestamps(scan.UndecidedTimestamps), state.Scan.Remaining.AddTimestamps(page.UndecidedTimestamps)
		if state.Scan.Reread == unsealed.Undecided {
			unsealed.Undecided, state.Scan = state.Scan.Remaining, Scan{}
		}
	default:
		isValid = state.Scan.Reread == "" && state.Scan.NextPage == identifyPage(scanUnsealed, scan.MinTimestamp, scan.MaxTimestamp, scan.PageToken)
		switch {
		case len(scan.PageToken) > 0:
		case unsealed.Timestamp != 0:
			isValid = isValid && scan.MinTimestamp == unsealed.Timestamp+1
		case state.Timestamp != a.SealedTimestamp:
			return nil, fmt.Errorf("%w at timestamp=%d", ErrSealingResumed, state.Timestamp)
		default:
			isValid = isValid && scan.MinTimestamp <= a.MinUnsealedTimestamp
		}
		unsealed.Timestamp, unsealed.Undecided = scan.MaxTimestamp, unsealed.Undecided.AddTimestamps(page.UndecidedTimestamps)
		state.Scan.NextPage = identifyPage(scanUnsealed, scan.MinTimestamp, scan.MaxTimestamp, page.NextPageToken)
	}
	content, err := EncodeUnsealedSegment(page)
	if err != nil || !isValid {
		return nil, err
	}
	if len(content) > 0 {
		state.Unsealed.Segments = state.Unsealed.Segments.AddSegment(fmt.Sprintf("%x", sha256.Sum256(content)), 0, 0)
	}
	return a.signState(&state)
}
