package audit

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/proto"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
)

// RepeatedKey is a request key with several final outcomes.
type RepeatedKey struct {
	RequestDigest string `json:"request_digest"`
	// Outcomes is in the order of the attempts.
	Outcomes []RepeatedOutcome `json:"outcomes"`
}

// RepeatedOutcome is one outcome of a RepeatedKey.
type RepeatedOutcome struct {
	Outcome string `json:"outcome"`
	// TransferID is the start timestamp if the outcome is not a commit.
	TransferID uint64 `json:"transfer_id,string"`
	Timestamp  uint64 `json:"timestamp,string"`
	// IsStored marks the outcome that a lookup of the key returns.
	IsStored bool `json:"is_stored"`
}

// findRepeatedKeys sets report.RepeatedKeys. It returns the outcomes that the request table cannot hold,
// because it has another outcome of their key. It reads the log, the copies and the request table once more.
func (a *auditor) findRepeatedKeys(ctx context.Context, report *Report) (displaced map[fact]bool, _ error) {
	groups, err := a.listRepeatedOutcomes(ctx)
	if err != nil || len(groups) == 0 {
		return nil, err
	}
	stored := map[string]fact{}
	var storedMutex sync.Mutex
	if err := a.scanRequestTable(ctx, a.listWholeScans(), &Report{}, func(row fact, _ int) {
		if groups[row.requestDigest] != nil {
			storedMutex.Lock()
			defer storedMutex.Unlock()
			stored[row.requestDigest] = row
		}
	}); err != nil {
		return nil, err
	}
	displaced = map[fact]bool{}
	for _, digest := range slices.Sorted(maps.Keys(groups)) {
		repeated := RepeatedKey{RequestDigest: hex.EncodeToString([]byte(digest))}
		for _, outcome := range groups[digest] {
			repeated.Outcomes = append(repeated.Outcomes, RepeatedOutcome{outcome.outcome.String(), outcome.transferID, outcome.position, outcome == stored[digest]})
			if outcome != stored[digest] && slices.Contains(groups[digest], stored[digest]) {
				displaced[outcome] = true
			}
		}
		report.RepeatedKeys = append(report.RepeatedKeys, repeated)
	}
	if !a.AcceptsRepeatedKeys {
		report.addProblem("key_count=%d request keys have more than one outcome, such as %s; settle each, and then pass --accept-repeated-keys",
			len(groups), report.RepeatedKeys[0])
	}
	return displaced, nil
}

// String implements fmt.Stringer.
func (k RepeatedKey) String() string {
	text := "request_digest=" + k.RequestDigest
	for _, outcome := range k.Outcomes {
		if text += " " + outcome.Outcome; outcome.Outcome == kaldenv1.Outcome_COMMITTED.String() {
			text += fmt.Sprintf(" (transfer_id=%d)", outcome.TransferID)
		}
	}
	return text
}

// listRepeatedOutcomes returns, by digest, the request facts of each key of which the log and the copies have several.
func (a *auditor) listRepeatedOutcomes(ctx context.Context) (groups map[string][]fact, err error) {
	table, err := openScratchTable(a.checkpoint.TreeSize)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, table.deleteTable()) }()
	if err := a.storeOutcomes(ctx, table); err != nil {
		return nil, err
	}
	rows, err := table.NewIter(nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, rows.Close()) }()
	groups = map[string][]fact{}
	var previous *kaldenv1.AuditRequest
	for rows.First(); rows.Valid(); rows.Next() {
		current := new(kaldenv1.AuditRequest)
		if err := proto.Unmarshal(rows.Value(), current); err != nil {
			return nil, err
		}
		if digest := string(current.RequestDigest); bytes.Equal(current.RequestDigest, previous.GetRequestDigest()) {
			if groups[digest] == nil {
				groups[digest] = []fact{convertRequest(previous)}
			}
			groups[digest] = append(groups[digest], convertRequest(current))
		}
		previous = current
	}
	return groups, nil
}

// storeOutcomes writes each expected request row to table, under its digest and its start timestamp.
func (a *auditor) storeOutcomes(ctx context.Context, table scratchTable) error {
	storeOutcome := func(request *kaldenv1.AuditRequest) error {
		value, err := proto.Marshal(request)
		if err != nil {
			return err
		}
		return table.Set(binary.BigEndian.AppendUint64(bytes.Clone(request.RequestDigest), request.TransferId), value, pebble.NoSync)
	}
	err := a.readLog(ctx, 0, a.checkpoint.TreeSize, &Report{}, func(_ context.Context, page logreader.Page, report *Report) error {
		return visitRecords(page, report, func(leaf *evidence.Leaf, _ []evidence.Effect) error {
			return storeOutcome(&kaldenv1.AuditRequest{
				RequestDigest: leaf.RequestDigest[:], Outcome: kaldenv1.Outcome_COMMITTED, Fingerprint: []byte(computeFingerprint(leaf)),
				TransferId: leaf.TransferID, CommitTimestamp: leaf.CommitTimestamp,
			})
		})
	})
	if err != nil {
		return err
	}
	return readSegments(ctx, a, a.listWholeScans(), a.Client.ScanRequestCopies, func(ctx context.Context, _ int, page *kaldenv1.ScanRequestsResponse) error {
		for _, copied := range page.Requests {
			if err := storeOutcome(copied); err != nil {
				return err
			}
		}
		return a.visitPage(ctx, len(page.Requests), func() {})
	})
}
