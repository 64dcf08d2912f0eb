package verifier

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/logreader"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/internal/testing/testlog"
)

// memoryState is the state after a prefix.
type memoryState struct {
	Prefix
	accounts      [][]byte
	digests       [][]byte
	controlLeaves []IndexedLeaf
	subjects      map[uint64][]IndexedLeaf
}

func (s *memoryState) AddLeaf(encoded IndexedLeaf, leaf *evidence.Leaf) error {
	subjectIDs := []uint64{leaf.TransferID}
	if change := leaf.GetHoldChange(); change != nil {
		subjectIDs = append(subjectIDs, change.HoldID)
	} else if leaf.Transfer.Reverses != 0 {
		subjectIDs = append(subjectIDs, leaf.Transfer.Reverses)
	} else if IsControlRecord(leaf.Type) {
		s.controlLeaves, subjectIDs = append(s.controlLeaves, encoded), nil
	}
	for _, subjectID := range subjectIDs {
		s.subjects[subjectID] = append(s.subjects[subjectID], encoded)
	}
	return nil
}

func (s *memoryState) AddAccount(account *Account) error {
	s.accounts = append(s.accounts, account.AppendEncoding(nil))
	return nil
}

func (s *memoryState) AddDigest(digest [evidence.DigestSize]byte) error {
	s.digests = append(s.digests, digest[:])
	return nil
}

// verifyInterval ends at the next root if next is not nil.
func (s *memoryState) verifyInterval(t *testing.T, log *testlog.Log, options Options, next *memoryState) (*Report, error) {
	export, err := tiles.OpenSnapshot(tiles.Directory(log.Export(t)), log.GetRootKey())
	require.NoError(t, err)
	interval, err := ScanInterval(t.Context(), logreader.Reader{Source: logreader.NewExport(export), Checkpoint: export.Checkpoint}, s.Prefix, s.controlLeaves, next != nil)
	if err != nil {
		return nil, err
	}
	options.RootKey = log.GetRootKey()
	intervalOptions := IntervalOptions{Options: options, ListAccounts: func(addAccount func(*Account) error) error {
		for _, encoded := range s.accounts {
			account, err := ParseAccount(encoded)
			require.NoError(t, err)
			require.NoError(t, addAccount(account))
		}
		return nil
	}, ListSubjects: func(addSubject func(uint64, []IndexedLeaf) error) error {
		for subjectID, leaves := range s.subjects {
			require.NoError(t, addSubject(subjectID, leaves))
		}
		return nil
	}}
	if next != nil {
		intervalOptions.Output = next
	}
	report, end, err := interval.VerifyRecords(t.Context(), intervalOptions)
	if next != nil {
		next.Prefix = end
	}
	return report, err
}

// computeState ends a copy of log with a secret and a root, and returns the state of the original records.
func computeState(t *testing.T, log testlog.Log, options Options) *memoryState {
	state, treeSize := &memoryState{subjects: map[uint64][]IndexedLeaf{}}, len(log.Leaves)
	log.Leaves = slices.Clone(log.Leaves)
	log.AddStateRecord(evidence.Record{Type: evidence.TypeStateRoot, StateRoot: &evidence.StateRoot{CutoffTimestamp: log.AddNumberedSecret(1).LastTimestamp}})
	_, err := new(memoryState).verifyInterval(t, &log, options, state)
	require.NoError(t, err)
	require.EqualValues(t, treeSize+1, state.Tree.Size)
	state.controlLeaves, state.Tree = state.controlLeaves[:len(state.controlLeaves)-1], evidence.Tree{}
	for _, hash := range evidence.HashLeaves(log.Leaves[:treeSize]) {
		state.Tree.AppendSubtree(0, hash, nil)
	}
	state.CutoffTimestamp, _, err = evidence.CutLeaf(log.Leaves[treeSize-1])
	require.NoError(t, err)
	return state
}

func TestIntervalFindsEachRuleViolationInItsFirstRecord(t *testing.T) {
	for name, violation := range ruleViolations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := newRuleLog()
			violation.addRecords(log)
			prefix := *log.Log
			prefix.Leaves = prefix.Leaves[:len(prefix.Leaves)-1]
			_, err := computeState(t, prefix, Options{}).verifyInterval(t, log.Log, Options{}, nil)
			require.ErrorContains(t, err, violation.reason)
			require.ErrorContains(t, err, fmt.Sprintf("record %d", len(prefix.Leaves)))
		})
	}
}

func TestIntervalHasTheReportOfTheWholeLog(t *testing.T) {
	t.Parallel()
	log := newRuleLog()
	options := Options{RootKey: log.GetRootKey(), EarlierCheckpoint: log.SignCheckpoint()}
	log.FillTo(300)
	state := computeState(t, *log.Log, Options{})
	log.addFinalCapture(50)
	log.reverseDeposit(100)
	expected, err := VerifyExport(t.Context(), log.Export(t), options)
	require.NoError(t, err)
	report, err := state.verifyInterval(t, log.Log, options, nil)
	require.NoError(t, err)
	require.Equal(t, expected, report)

	fork := testlog.New()
	fork.FillTo(6)
	_, err = state.verifyInterval(t, log.Log, Options{EarlierCheckpoint: fork.SignCheckpoint()}, nil)
	require.ErrorContains(t, err, "history was rewritten")
	fork.FillTo(310)
	_, err = state.verifyInterval(t, fork, Options{}, nil)
	require.ErrorIs(t, err, logreader.ErrMismatch)
}

func TestOutputDoesNotDependOnPartitioning(t *testing.T) {
	t.Parallel()
	log := testlog.New()
	for index := range 200 {
		log.AddOpening(evidence.Opening{AccountID: fmt.Sprint("account-", index), Currency: "EUR"})
		log.AddTransfer("funding", fmt.Sprint("account-", index), 5)
	}
	expected := computeState(t, *log, Options{})
	require.Len(t, expected.accounts, 203)
	require.True(t, slices.IsSortedFunc(expected.digests, bytes.Compare))
	require.Equal(t, expected, computeState(t, *log, Options{maxPartitionKeys: 11}))
}

func TestAccountEncodingHasEveryFieldOfAccountState(t *testing.T) {
	account := &Account{Opening: evidence.Opening{AccountID: "alice", Currency: "EUR", OverdraftLimit: 7}, OpenTimestamp: 5, ChangeTimestamp: 9}
	state := reflect.ValueOf(&account.AccountState).Elem()
	for index, field := range reflect.VisibleFields(state.Type()) {
		switch value := state.FieldByIndex(field.Index); {
		case value.CanInt():
			value.SetInt(int64(index + 1))
		case value.CanUint():
			value.SetUint(uint64(index + 1))
		case value.Kind() == reflect.Bool:
			value.SetBool(true)
		case !field.Anonymous:
			value.SetString("EUR")
		}
	}
	for index := range byte(4) {
		account.addEntry([32]byte{index}, "")
	}
	decoded, err := ParseAccount(account.AppendEncoding(nil))
	require.NoError(t, err)
	require.Equal(t, account, decoded, "add a new amount of evidence.AccountState to Account.listAmounts")
}
