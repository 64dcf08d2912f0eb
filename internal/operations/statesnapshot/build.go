package statesnapshot

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// BuildNext verifies the records up to the cutoff of the next state root, and stores the files of that snapshot. It returns nil if the
// log has no such root that manifest covers. The caller checks manifest against its attestation, if it has one.
func (s *Snapshot) BuildNext(ctx context.Context, manifest *backupformat.Manifest) (_ *Snapshot, err error) {
	interval, err := s.scanInterval(ctx, s.backup.Export, true)
	if err != nil || interval.RootIndex == 0 || interval.RootIndex >= manifest.TreeSize {
		return nil, err
	}
	next := *s
	next.Callers, next.RootIndex, next.stateTree, next.stateRoot = slices.Clone(s.Callers), interval.RootIndex, interval.StateTree, interval.StateRoot
	b := &builder{next: &next, roots: next.newRootChecker(), accounts: next.newTableWriter(), keys: next.newTableWriter()}
	defer b.roots.waitForWorkers()
	for _, changes := range []**leafChanges{&b.control, &b.holds, &b.reversals} {
		if *changes, err = s.backup.createLeafChanges(); err != nil {
			return nil, err
		}
		defer (*changes).file.Close()
	}
	options := s.newIntervalOptions(ctx, interval, verifier.Options{ListUncommittedDigests: func(addDigest func([evidence.DigestSize]byte) error) error {
		return b.listUncommitted(ctx, manifest, backupformat.Interval{Min: s.CutoffTimestamp + 1, Max: next.stateRoot.CutoffTimestamp}, addDigest)
	}})
	// The log is final, so a refusal would only stop all later snapshots. An audit and a full verification report such a key.
	options.Output, options.AcceptsRepeatedKeys = b, true
	if _, next.Prefix, err = interval.VerifyRecords(ctx, options); err == nil {
		err = b.finishSnapshot(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("build the snapshot with cutoff_timestamp=%d: %w", next.stateRoot.CutoffTimestamp, err)
	}
	return &next, nil
}

// builder is the verifier.IntervalOutput that turns next from a copy of its predecessor into a snapshot.
type builder struct {
	next                      *Snapshot
	roots                     *rootChecker
	control, holds, reversals *leafChanges
	accounts, keys            *tableWriter
	// lastPrefix is the last of the prefixCount rows of keys.
	prefixCount, lastPrefix uint64
}

func (b *builder) listUncommitted(
	ctx context.Context, manifest *backupformat.Manifest, started backupformat.Interval, addDigest func([evidence.DigestSize]byte) error,
) error {
	store := b.next.backup.Store
	if len(manifest.Attestation) > 0 {
		if err := manifest.CheckPreviousLists(store, started.Min); err != nil {
			return err
		}
	}
	return manifest.VisitRequests(ctx, store, started, func(requests []*kaldenv1.UncommittedRequest) error {
		for _, request := range requests {
			if len(request.RequestDigest) != evidence.DigestSize {
				return fmt.Errorf("request_digest=%x of a refusal or cancellation does not have %d bytes", request.RequestDigest, evidence.DigestSize)
			}
			if err := addDigest([evidence.DigestSize]byte(request.RequestDigest)); err != nil {
				return err
			}
			if request.Cancelled {
				b.next.CancellationCount++
			} else {
				b.next.RefusalCount++
			}
		}
		return nil
	})
}

// AddLeaf implements verifier.IntervalOutput.
func (b *builder) AddLeaf(encoded verifier.IndexedLeaf, leaf *evidence.Leaf) error {
	if leaf.HasRequestKey() {
		b.addCaller(leaf.Caller)
	} else if leaf.StateRoot != nil && leaf.StateRoot.HasExternalIDRoot() {
		b.addCaller(leaf.StateRoot.FormatCallerField())
	}
	switch change := leaf.GetHoldChange(); {
	case verifier.IsControlRecord(leaf.Type):
		return b.control.appendLeaf(encoded.Index, encoded)
	case leaf.Type == evidence.TypeHold:
		return b.holds.appendLeaf(leaf.TransferID, encoded)
	case change != nil && change.Remaining > 0:
		return b.holds.appendLeaf(change.HoldID, encoded)
	case change != nil:
		return b.holds.deleteSubject(change.HoldID)
	case leaf.Transfer.Reverses != 0:
		return b.reversals.appendLeaf(leaf.Transfer.Reverses, encoded)
	}
	return nil
}

func (b *builder) addCaller(caller string) {
	if index, isListed := slices.BinarySearch(b.next.Callers, caller); !isListed {
		b.next.Callers = slices.Insert(b.next.Callers, index, caller)
	}
}

// AddAccount implements verifier.IntervalOutput.
func (b *builder) AddAccount(account *verifier.Account) error {
	if err := b.roots.addAccount(account); err != nil {
		return err
	}
	return b.accounts.addRow(row{b.roots.lastChecksum, account.AppendEncoding(make([]byte, 0, 256))})
}

// AddDigest implements verifier.IntervalOutput.
func (b *builder) AddDigest(digest [evidence.DigestSize]byte) error {
	prefix := binary.BigEndian.Uint64(digest[:]) >> (64 - KeyPrefixBitCount)
	if b.prefixCount > 0 && prefix == b.lastPrefix {
		return nil
	}
	b.prefixCount, b.lastPrefix = b.prefixCount+1, prefix
	return b.keys.addRow(row{key: prefix})
}

func (b *builder) finishSnapshot(ctx context.Context) (err error) {
	if err := b.roots.checkRoot(); err != nil {
		return err
	}
	next, run := b.next, KeyRun{CutoffTimestamp: b.next.CutoffTimestamp, PrefixCount: b.prefixCount}
	if next.AccountsHash, err = b.accounts.finishTable(); err != nil {
		return err
	}
	if run.Hash, err = b.keys.finishTable(); err != nil {
		return err
	}
	for hash, changes := range map[*string]*leafChanges{&next.ControlHash: b.control, &next.HoldsHash: b.holds, &next.ReversalsHash: b.reversals} {
		if *hash, err = next.writeLeafTable(ctx, *hash, changes); err != nil {
			return err
		}
	}
	next.KeyRuns = append(slices.Clip(next.KeyRuns), run)
	_, err = next.backup.writeFile(protocol.EncodeJSON(next))
	return err
}
