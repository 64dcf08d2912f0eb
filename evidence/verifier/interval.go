package verifier

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"maps"
	"os"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
)

// IntervalOptions configures Interval.VerifyRecords. Options.StatementAccountID and Options.SkipsStateRoots do not apply.
type IntervalOptions struct {
	Options
	// ListAccounts yields all accounts before the interval.
	ListAccounts func(addAccount func(*Account) error) error
	// ListSubjects yields each hold that is open before the interval, and each earlier transfer among Interval.ReversedIDs.
	// leaves has that record, and then those before the interval that have changed or reversed it.
	ListSubjects func(addSubject func(subjectID uint64, leaves []IndexedLeaf) error) error
	// Output must be set exactly if the interval ends at a root.
	Output IntervalOutput
}

// IntervalOutput receives the state after an interval, which is valid only if the verification succeeds. Calls do not overlap.
type IntervalOutput interface {
	// AddLeaf receives each record of the interval, in order.
	AddLeaf(encoded IndexedLeaf, leaf *evidence.Leaf) error
	// AddAccount receives all accounts, by the CRC-32C of their IDs and then by their IDs.
	AddAccount(*Account) error
	// AddDigest receives the request digests of the interval and of ListUncommittedDigests, in ascending order.
	AddDigest([evidence.DigestSize]byte) error
}

// VerifyRecords checks the interval against the state before it, at a cost that does not depend on the number of earlier records.
// It makes the checks of VerifyExport with three exceptions: it compares no hash tile, recomputes no state root, and
// does not notice a request digest or a transfer ID that occurs both in the interval and before it.
func (i *Interval) VerifyRecords(ctx context.Context, options IntervalOptions) (_ *Report, end Prefix, err error) {
	options.StatementAccountID = ""
	v := &verification{
		Options: options.Options, checkpoint: i.reader.Checkpoint, report: &Report{Counts: i.start.Counts}, postingSeed: rand.Text(),
		keys: i.keys, lastCommitTimestamp: i.start.CutoffTimestamp, lateRecords: maps.Clone(i.start.LateRecords),
	}
	v.emptyGroups.New = func() any { return new(eventGroups) }
	if err := v.openCheckpoints(); err != nil {
		return nil, end, err
	}
	directory, err := os.MkdirTemp(options.TemporaryDirectory, "kalden-verify-")
	if err != nil {
		return nil, end, fmt.Errorf("create temporary directory: %w", err)
	}
	defer os.RemoveAll(directory)
	if v.events, err = createOrderedPartitions(directory+"/events", 0); err != nil {
		return nil, end, err
	}
	defer v.events.closeFiles()
	var visitState func(*partitionState) error
	if options.Output != nil {
		v.historySecrets, visitState = i.secrets, func(state *partitionState) error { return state.writeOutput(options.Output) }
	}
	if err := v.writeBaseEvents(&options); err != nil {
		return nil, end, err
	}
	reader := i.reader
	if err := v.checkPages(ctx, &reader, i.endIndex, options.Output); err != nil {
		return nil, end, err
	}
	if i.RootIndex == 0 {
		if err := cmp.Or(v.checkEarlierTree(ctx, reader.Source), v.keys.checkEndorsements(v.lateRecords), v.checkCheckpointKeys()); err != nil {
			return nil, end, err
		}
	}
	if err := v.checkEvents(ctx, visitState); err != nil {
		return nil, end, err
	}
	return v.report, Prefix{Tree: reader.Cursor.Tree, CutoffTimestamp: v.lastCommitTimestamp, Counts: v.report.Counts, LateRecords: v.lateRecords}, nil
}

// writeBaseEvents writes the events whose replay yields the state before the interval.
func (v *verification) writeBaseEvents(options *IntervalOptions) error {
	var buffer []byte
	err := options.ListAccounts(func(account *Account) error {
		buffer = endEvent(account.AppendEncoding(appendRecordPosition(beginEvent(buffer[:0], namespaceBase, account.Opening.AccountID), 0, 0)), 0)
		return v.events.writeEvent(buffer)
	})
	if err != nil {
		return err
	}
	return options.ListSubjects(func(subjectID uint64, leaves []IndexedLeaf) error {
		key := binary.BigEndian.AppendUint64([]byte{namespaceRecord}, subjectID)
		for _, encoded := range leaves {
			leaf, err := evidence.ParseLeaf(encoded.Data)
			if err != nil {
				return &RecordError{Index: encoded.Index, Reason: err.Error()}
			}
			buffer = appendRecordEvents(buffer[:0], v.postingSeed, encoded.Index, &leaf)
			if err := v.events.writeEventsOfKey(buffer, key); err != nil {
				return err
			}
		}
		return nil
	})
}

func (p *partitions) writeEventsOfKey(events, key []byte) (err error) {
	for len(events) > 0 && err == nil {
		keyEnd, valueEnd := getEventBounds(events)
		if bytes.Equal(events[eventHeaderSize:keyEnd], key) {
			err = p.writeEvent(events[:valueEnd])
		}
		events = events[valueEnd:]
	}
	return err
}

// checkPages makes the checks that need no state, and writes the events. output may be nil.
func (v *verification) checkPages(ctx context.Context, reader *logreader.Reader, endIndex uint64, output IntervalOutput) error {
	type checkedPage struct {
		logreader.Page
		*bundleResult
	}
	return logreader.ReadPages(ctx, reader, endIndex, func(page logreader.Page) (checkedPage, error) {
		result := &bundleResult{eventGroups: v.emptyGroups.Get().(*eventGroups)}
		if output != nil {
			result.leaves = make([]evidence.Leaf, 0, len(page.Leaves))
		}
		return checkedPage{page, result}, v.checkLeaves(page, v.keys, result, func(int) error { return nil })
	}, func(page checkedPage, next logreader.Cursor) error {
		defer v.emptyGroups.Put(page.eventGroups)
		if err := v.addResult(page.StartIndex, next.Size, page.bundleResult); err != nil {
			return err
		}
		for offset := range page.leaves {
			if err := output.AddLeaf(IndexedLeaf{page.StartIndex + uint64(offset), page.Leaves[offset]}, &page.leaves[offset]); err != nil {
				return err
			}
		}
		return v.events.writeGroups(page.eventGroups)
	})
}

func (v *verification) checkEarlierTree(ctx context.Context, source logreader.Source) (err error) {
	if v.earlier == nil || v.earlier.TreeSize == 0 {
		return nil
	}
	var proof tlog.TreeProof
	if v.earlier.TreeSize < v.checkpoint.TreeSize {
		proof, err = source.ProveConsistency(ctx, v.earlier.TreeSize, v.checkpoint.TreeSize)
	}
	if err == nil && tlog.CheckTree(proof, int64(v.checkpoint.TreeSize), v.checkpoint.RootHash, int64(v.earlier.TreeSize), v.earlier.RootHash) != nil {
		return newRewriteError(v.earlier)
	}
	return err
}

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// createOrderedPartitions partitions by the bits from depth on of an order that sorts digests and accounts as IntervalOutput receives them.
func createOrderedPartitions(pathPrefix string, depth int) (*partitions, error) {
	created, err := createPartitionsByHash(pathPrefix, func(key []byte) uint64 {
		if key[0] == namespaceRequest {
			return uint64(binary.BigEndian.Uint32(key[1:]) << depth >> (32 - partitionBitCount))
		}
		return uint64(crc32.Checksum(key[1:], castagnoliTable) << depth >> (32 - partitionBitCount))
	})
	if nextDepth := depth + partitionBitCount; err == nil && nextDepth < 32 {
		created.createSmaller = func(pathPrefix string) (*partitions, error) { return createOrderedPartitions(pathPrefix, nextDepth) }
	}
	return created, err
}

func (s *partitionState) writeOutput(output IntervalOutput) error {
	type orderedAccount struct {
		*Account
		checksum uint32
	}
	accounts := make([]orderedAccount, 0, len(s.histories))
	for accountID, account := range s.histories {
		accounts = append(accounts, orderedAccount{account, crc32.Checksum([]byte(accountID), castagnoliTable)})
	}
	slices.SortFunc(accounts, func(left, right orderedAccount) int {
		if left.checksum != right.checksum {
			return cmp.Compare(left.checksum, right.checksum)
		}
		return cmp.Compare(left.Opening.AccountID, right.Opening.AccountID)
	})
	for _, account := range accounts {
		if err := output.AddAccount(account.Account); err != nil {
			return err
		}
	}
	for _, digest := range slices.SortedFunc(maps.Keys(s.requestIndexes), func(left, right [evidence.DigestSize]byte) int { return bytes.Compare(left[:], right[:]) }) {
		if err := output.AddDigest(digest); err != nil {
			return err
		}
	}
	return nil
}
