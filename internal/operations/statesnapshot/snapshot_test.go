package statesnapshot

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/testing/testlog"
)

func readAccounts(t *testing.T, snapshot *Snapshot) map[string]*verifier.Account {
	accounts := map[string]*verifier.Account{}
	require.NoError(t, snapshot.VisitAccounts(t.Context(), func(account *verifier.Account) error {
		accounts[account.Opening.AccountID] = account
		return nil
	}))
	return accounts
}

// readTransferIDs returns the IDs of the leaves of each subject.
func readTransferIDs(t *testing.T, visitTable func(context.Context, SubjectVisitor) error) map[uint64][]uint64 {
	transferIDs, lastID := map[uint64][]uint64{}, uint64(0)
	require.NoError(t, visitTable(t.Context(), func(subjectID uint64, leaves []verifier.IndexedLeaf) error {
		require.Greater(t, subjectID, lastID)
		for _, encoded := range leaves {
			leaf, err := evidence.ParseLeaf(encoded.Data)
			require.NoError(t, err)
			transferIDs[subjectID], lastID = append(transferIDs[subjectID], leaf.TransferID), subjectID
		}
		return nil
	}))
	return transferIDs
}

func TestSnapshotHasTermsAndImportPositions(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	opening := evidence.Opening{AccountID: "carol", Currency: "EUR", OverdraftLimit: 50}
	f.AddOpening(opening)
	openTimestamp := f.Timestamp
	f.addTransfer("carol", "bob", 7, evidence.Transfer{OriginalTime: "2019-03-01T09:00:00Z"})
	f.addSnapshot()
	f.addTransfer("carol", "bob", 3, evidence.Transfer{OriginalTime: "2019-03-01T10:00:00+02:00"})
	f.AddRecord(evidence.Record{Type: evidence.TypeAccountUpdate, Update: &evidence.AccountUpdate{AccountID: "carol", Status: evidence.StatusFrozen, OverdraftLimit: new(int64(20))}})
	changeTimestamp := f.Timestamp
	f.AddAdminAction("operator", evidence.AdminAction{Number: 1, Method: "/kalden.v1.Admin/TrustDisks"})
	f.captureHold(f.addHold(), 4)
	f.addSnapshot()
	accounts := readAccounts(t, f.addSnapshot())
	require.Len(t, accounts, 4)
	require.EqualExportedValues(t, &verifier.Account{
		AccountState: evidence.AccountState{Terms: evidence.Terms{Status: evidence.StatusFrozen, OverdraftLimit: 20}, Currency: "EUR", Balance: -10},
		Opening:      opening, OpenTimestamp: openTimestamp, ChangeTimestamp: changeTimestamp, EntryCount: 2, OriginalTime: "2019-03-01T09:00:00Z",
	}, accounts["carol"])
	require.Empty(t, accounts["bob"].OriginalTime)
	require.EqualValues(t, 6, accounts["funding"].Held)
	require.Equal(t, []string{"shop"}, f.newest.Callers)
	controlLeaves, err := f.newest.ReadControlLeaves(t.Context())
	require.NoError(t, err)
	require.Len(t, controlLeaves, 1+3+2+1, "a certificate, three secrets, two roots and an administrative action")

	next, err := f.newest.BuildNext(t.Context(), &f.manifest)
	require.NoError(t, err)
	require.Nil(t, next)
}

func TestHoldsAndReversalsSpanSnapshots(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	expectedHolds, expectedReversals := map[uint64][]uint64{}, map[uint64][]uint64{}
	var holds []*evidence.HoldChange
	var depositIDs []uint64
	for round := range 5 {
		for index, hold := range holds {
			if (index+round)%3 != 0 && hold.Remaining > 0 {
				if expectedHolds[hold.HoldID] = append(expectedHolds[hold.HoldID], f.captureHold(hold, 5)); hold.Remaining == 0 {
					delete(expectedHolds, hold.HoldID)
				}
			}
		}
		for index := round; index < len(depositIDs); index += 23 {
			expectedReversals[depositIDs[index]] = []uint64{f.reverseDeposit(depositIDs[index])}
		}
		for index := range 200 {
			if depositIDs = append(depositIDs, f.addDeposit()); index%20 == 0 {
				holds = append(holds, f.addHold())
				expectedHolds[holds[len(holds)-1].HoldID] = []uint64{holds[len(holds)-1].HoldID}
			}
		}
		snapshot := f.addSnapshot()
		require.Equal(t, expectedHolds, readTransferIDs(t, snapshot.VisitHolds))
		require.Equal(t, expectedReversals, readTransferIDs(t, snapshot.VisitReversals))
	}
	f.reverseDeposit(depositIDs[0])
	report, err := f.verifyLaterRecords()
	require.NoError(t, err)
	expected, err := verifier.VerifySnapshot(t.Context(), f.backup.Export, verifier.Options{RootKey: f.GetRootKey(), SkipsStateRoots: true})
	require.NoError(t, err)
	require.Equal(t, expected, report)

	f.reverseDeposit(depositIDs[24])
	_, err = f.verifyLaterRecords()
	require.ErrorContains(t, err, "already reversed")
	f.addRoot()
	_, err = f.newest.BuildNext(t.Context(), &f.manifest)
	require.ErrorContains(t, err, "already reversed")
}

func TestPartialReversalsAndHoldUpdatesSpanSnapshots(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	depositID, hold := f.addDeposit(), f.addHold()
	var reversal evidence.Reversal
	addReversal := func(amount int64, remaining ...int64) {
		reversal.Amounts, reversal.Remaining = evidence.Amounts{amount}, remaining
		reversal.PreviousID = f.addTransfer("alice", "funding", amount, evidence.Transfer{Reverses: depositID, Force: true, Reversal: &reversal})
		reversal.Index++
	}
	for _, remaining := range []int64{70, 40} {
		addReversal(30, remaining)
		hold.Released, hold.Remaining, hold.UpdatedAmount = -5, hold.Remaining+5, hold.Remaining+5
		hold.PreviousID = f.AddRecord(evidence.Record{Type: evidence.TypeHoldUpdate, HoldUpdate: &evidence.HoldUpdate{HoldChange: *hold, DebitAccountID: "funding"}})
		f.addSnapshot()
	}
	f.captureHold(hold, 20)
	addReversal(39, 1)
	_, err := f.verifyLaterRecords()
	require.NoError(t, err)
	addReversal(2)
	_, err = f.verifyLaterRecords()
	require.ErrorContains(t, err, "amounts[0]=2 exceeds the 1 that remain")
}

func TestReversalFindsTransfersThatCommittedLongAfterTheirStart(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	beforeCutoff := f.SignTransfer("before", testlog.NewTransfer("funding", "alice", 100))
	beforeID := f.Timestamp
	f.FillTo(600)
	afterCutoff := f.SignTransfer("after", testlog.NewTransfer("funding", "alice", 100))
	afterID := f.Timestamp
	f.AddStored(beforeCutoff)
	f.FillTo(900)
	lastID := f.addDeposit()
	f.addSnapshot()
	f.AddStored(afterCutoff)
	for _, transferID := range []uint64{afterID, beforeID, lastID} {
		f.reverseDeposit(transferID)
	}
	require.Len(t, readTransferIDs(t, f.addSnapshot().VisitReversals), 3)
}

func TestKeyRunsHaveEveryOutcome(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	var expected, prefixes []uint64
	addExpected := func(digest [evidence.DigestSize]byte) {
		expected = append(expected, binary.BigEndian.Uint64(digest[:])>>14)
	}
	for round := range 3 {
		f.FillTo(400 * (round + 1))
		f.addUncommitted(fmt.Sprint("uncommitted-", round), round == 0)
		addExpected(evidence.ComputeRequestDigest("shop", fmt.Sprint("uncommitted-", round)))
		f.addSnapshot()
	}
	for _, data := range f.Leaves[:f.newest.Tree.Size] {
		leaf, err := evidence.ParseLeaf(data)
		require.NoError(t, err)
		addExpected(leaf.RequestDigest)
	}
	slices.Sort(expected)
	for _, run := range f.newest.KeyRuns {
		startIndex, bounds := len(prefixes), []uint64{0, expected[100], expected[900], 1 << KeyPrefixBitCount}
		for index := range len(bounds) - 1 {
			require.NoError(t, f.newest.VisitKeyPrefixes(t.Context(), run, bounds[index], bounds[index+1], func(added []uint64) error {
				prefixes = append(prefixes, added...)
				return nil
			}))
		}
		require.True(t, slices.IsSorted(prefixes[startIndex:]))
		require.Len(t, prefixes[startIndex:], int(run.PrefixCount))
	}
	require.Equal(t, expected, slices.Sorted(slices.Values(prefixes)))
	require.Equal(t, []uint64{2, 1}, []uint64{f.newest.RefusalCount, f.newest.CancellationCount})
}

func TestBuildCostsAboutTheSameAfterTenTimesTheHistory(t *testing.T) {
	t.Parallel()
	var byteCounts []int
	for _, treeSize := range []int{512, 5120} {
		f := newFixture(t)
		for len(f.Leaves) < treeSize {
			f.reverseDeposit(f.addDeposit())
		}
		f.addSnapshot()
		f.FillTo(treeSize + 1000)
		f.reverseDeposit(f.addDeposit())
		f.addSnapshot()
		byteCounts = append(byteCounts, f.store.byteCount)
	}
	require.Less(t, byteCounts[1], byteCounts[0]*3/2, "only the search for a reversed transfer may read more bundles")
}

func TestBuildRefusesFalseStateRoot(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.AddStateRecord(evidence.Record{Type: evidence.TypeStateRoot, StateRoot: &evidence.StateRoot{CutoffTimestamp: f.AddNumberedSecret(1).LastTimestamp}})
	f.exportLog()
	_, err := f.newest.BuildNext(t.Context(), &f.manifest)
	require.ErrorIs(t, err, ErrInvalid)
}

func TestLeafChangesKeepTheirOrderAcrossSpills(t *testing.T) {
	changes, err := (&Backup{chunkBytes: 1}).createLeafChanges()
	require.NoError(t, err)
	defer changes.file.Close()
	for index := range 100 {
		require.NoError(t, changes.addChange(row{uint64(9 - index%10), []byte{byte(index / 10)}}))
	}
	require.NoError(t, changes.spillChanges())
	require.Greater(t, len(changes.spills), 10)
	for index := range 100 {
		require.EqualValues(t, index/10, changes.getNextKey())
		value, err := changes.takeChange()
		require.NoError(t, err)
		require.Equal(t, []byte{byte(index % 10)}, value)
	}
}

// Release b2df62df takes that field for a caller, and compares a stored snapshot with the one that it builds.
func TestSnapshotListsTheSecondRootHashAsACaller(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addDeposit()
	f.secrets = append(f.secrets, f.AddNumberedSecret(len(f.secrets)+1))
	f.AddTwoTreeRoot(f.ComputeSaltedState(t, f.secrets), f.ComputeSaltedState(t, f.secrets.CoverExternalIDs()))
	root, err := evidence.ParseLeaf(f.Leaves[len(f.Leaves)-1])
	require.NoError(t, err)
	f.addSnapshot()
	snapshot := f.addSnapshot()
	require.ElementsMatch(t, []string{"shop", root.StateRoot.FormatCallerField()}, snapshot.Callers)
	identities, err := snapshot.ListIdentities(t.Context())
	require.NoError(t, err)
	require.Equal(t, []string{"shop"}, identities)
}
