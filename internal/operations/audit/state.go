package audit

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/internal/base/durable"
)

// stateFormat also covers the facts, their hashes and their positions.
const stateFormat = 1

// state is what an incremental audit that has passed leaves for the next one.
type state struct {
	Format int `json:"format"`
	// Timestamp and Cursor are those of its checkpoint. Timestamp is zero before the first audit.
	Timestamp uint64           `json:"timestamp,string"`
	Cursor    logreader.Cursor `json:"cursor"`
	// MinCopyTimestamp is at most the start timestamp of each refusal and cancellation that was not final at Timestamp.
	MinCopyTimestamp uint64 `json:"min_copy_timestamp,string"`
	// CoveredTimestamp is Progress.CoveredTimestamp.
	CoveredTimestamp uint64   `json:"covered_timestamp,string"`
	Cycle            cycle    `json:"cycle"`
	Sums             factSums `json:"sums"`
	// Index is nil in the state of an earlier release, which also lacks sumOpenHolds.
	Index *indexSums `json:"index"`
	// IsIndexDue is set while the check of the index that ends a cycle is outstanding.
	IsIndexDue bool `json:"is_index_due"`
	// IsHistoryDue is the same for countHistoryRecords. An audit of d6ad2008 can have waived that count.
	IsHistoryDue bool `json:"is_history_due"`
}

// cycle is one pass of consecutive audits over all history.
type cycle struct {
	// StartTimestamp and TreeSize are those of the audit before its first.
	StartTimestamp uint64 `json:"start_timestamp,string"`
	TreeSize       uint64 `json:"tree_size,string"`
	NextSegment    int    `json:"next_segment"`
	// RangeToken continues the checksums after RangeCount ranges. It is empty before the first and after the last.
	RangeToken []byte `json:"range_token"`
	RangeCount int    `json:"range_count"`
	// ExpectedRangeCount is the RangeCount of the previous cycle.
	ExpectedRangeCount int `json:"expected_range_count"`
}

func computeChecksumLine(content []byte) []byte {
	return fmt.Appendf(nil, "%x\n", sha256.Sum256(content))
}

// readState returns the state before the first audit if path does not exist.
func readState(path string) (*state, error) {
	loaded := &state{Format: stateFormat}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return loaded, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the state of the last audit: %w", err)
	}
	_, encoded, _ := bytes.Cut(content, []byte("\n"))
	if !bytes.HasPrefix(content, computeChecksumLine(encoded)) || json.Unmarshal(encoded, loaded) != nil || loaded.Format != stateFormat {
		return nil, fmt.Errorf("state=%q is damaged, or is not that of an audit with format=%d; without that file, the next audit checks everything", path, stateFormat)
	}
	return loaded, nil
}

func (s *state) writeToFile(path string) error {
	encoded, err := json.Marshal(s)
	if err == nil {
		err = durable.WriteFile(path, append(computeChecksumLine(encoded), encoded...), 0o600)
	}
	if err != nil {
		return fmt.Errorf("write state=%q: %w", path, err)
	}
	return nil
}
