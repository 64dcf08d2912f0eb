package statetree_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/testing/testlog"
)

type proof struct {
	*statetree.Header
	entries []statetree.Entry
}

func (p *proof) encodeFile() []byte {
	file := statetree.AppendLine(nil, p.Header)
	for index := range p.entries {
		file = statetree.AppendLine(file, &p.entries[index])
	}
	return file
}

// repairTotals makes an altered proof consistent in itself, so that only the hashes and the bounds can reveal the change.
func (p *proof) repairTotals() {
	p.EntryCount, p.ClosingBalance = uint64(len(p.entries)), p.OpeningBalance
	for index := range p.entries {
		entry := &p.entries[index]
		p.ClosingBalance += entry.Amount
		entry.SequenceNumber, entry.Balance = uint64(index+1), p.ClosingBalance
		if p.Before != nil {
			entry.SequenceNumber += p.Before.EntryCount
		}
	}
}

type fixture struct {
	*testlog.Log
	t     *testing.T
	state *testlog.State
}

// newFixture gives alice entryCount entries, with the amounts 1, 2, 3 and so on.
func newFixture(t *testing.T, entryCount int) *fixture {
	log := testlog.New()
	for index := range entryCount {
		log.AddTransfer("funding", "alice", int64(index+1))
	}
	return publishState(t, log)
}

func publishState(t *testing.T, log *testlog.Log) *fixture {
	log.AddStateSecret()
	state := log.ComputeState(t)
	log.AddStateRoot(state)
	return &fixture{log, t, state}
}

func (f *fixture) provePeriod(accountID string, minTimestamp, maxTimestamp uint64) *proof {
	header, entries := f.ProveStatement(f.t, f.state, accountID, minTimestamp, maxTimestamp)
	return &proof{header, entries}
}

// getTimestamp returns the commit timestamp of an entry of alice.
func (f *fixture) getTimestamp(sequenceNumber int) uint64 {
	return f.state.Entries["alice"][sequenceNumber-1].CommitTimestamp
}

func (f *fixture) verifyFile(file []byte) error {
	_, err := statetree.VerifyProof(bytes.NewReader(file), f.GetRootKey(), nil)
	return err
}

func TestEveryPeriodVerifies(t *testing.T) {
	for _, entryCount := range []int{0, 1, 2, 7, 8, 13} {
		f := newFixture(t, entryCount)
		require.NoError(t, f.verifyFile(f.provePeriod("alice", 0, f.state.CutoffTimestamp).encodeFile()))
		for first := 1; first <= entryCount; first++ {
			empty := f.provePeriod("alice", f.getTimestamp(first)+1, f.getTimestamp(first)+1)
			require.NoError(t, f.verifyFile(empty.encodeFile()))
			require.EqualValues(t, []int64{0, int64(first * (first + 1) / 2)}, []int64{int64(empty.EntryCount), empty.ClosingBalance})
			for last := first; last <= entryCount; last++ {
				proved := f.provePeriod("alice", f.getTimestamp(first), f.getTimestamp(last))
				require.NoError(t, f.verifyFile(proved.encodeFile()), "entries %d to %d of %d", first, last, entryCount)
				require.Len(t, proved.entries, last-first+1)
				require.EqualValues(t, first*(first-1)/2, proved.OpeningBalance)
			}
		}
	}
}

func TestChangedStatementsFail(t *testing.T) {
	f := newFixture(t, 13)
	changes := map[string]func(p *proof){
		"account":         func(p *proof) { p.AccountID = "bob" },
		"currency":        func(p *proof) { p.Currency = "USD" },
		"opening balance": func(p *proof) { p.OpeningBalance++ },
		"all omitted":     func(p *proof) { p.entries = nil },
		"past the cutoff": func(p *proof) { p.MaxTimestamp = f.state.CutoffTimestamp + 1 },
		"other receipt":   func(p *proof) { p.Receipt = string(f.BuildReceipt(t, 5)) },
		"long path":       func(p *proof) { p.Path = make(statetree.HashList, 300) },
		"appended": func(p *proof) {
			p.entries = append(p.entries, statetree.Entry{CommitTimestamp: p.MaxTimestamp, Amount: 1})
		},
	}
	for index := range 5 {
		for name, change := range map[string]func(p *proof, entry *statetree.Entry){
			"omitted":       func(p *proof, _ *statetree.Entry) { p.entries = slices.Delete(p.entries, index, index+1) },
			"amount":        func(_ *proof, entry *statetree.Entry) { entry.Amount++ },
			"timestamp":     func(_ *proof, entry *statetree.Entry) { entry.CommitTimestamp++ },
			"transfer ID":   func(_ *proof, entry *statetree.Entry) { entry.TransferID++ },
			"counterparty":  func(_ *proof, entry *statetree.Entry) { entry.CounterpartyAccountIDs = []string{"bob"} },
			"value date":    func(_ *proof, entry *statetree.Entry) { entry.ValueDate = "2027-01-01" },
			"reference":     func(_ *proof, entry *statetree.Entry) { entry.Reference = "rent" },
			"original time": func(_ *proof, entry *statetree.Entry) { entry.OriginalTime = "2001-01-01T00:00:00Z" },
			"reverses":      func(_ *proof, entry *statetree.Entry) { entry.Reverses = 1 },
			"hold ID":       func(_ *proof, entry *statetree.Entry) { entry.HoldID = 1 },
			"invented": func(p *proof, entry *statetree.Entry) {
				p.entries = slices.Insert(p.entries, index, statetree.Entry{CommitTimestamp: entry.CommitTimestamp - 1})
			},
			"reordered": func(p *proof, entry *statetree.Entry) {
				other := &p.entries[(index+1)%5]
				*entry, *other = *other, *entry
				entry.CommitTimestamp, other.CommitTimestamp = other.CommitTimestamp, entry.CommitTimestamp
			},
		} {
			changes[fmt.Sprintf("entry %d: %s", index, name)] = func(p *proof) { change(p, &p.entries[index]) }
		}
	}
	for _, first := range []int{1, 5, 9} {
		for name, change := range changes {
			proved := f.provePeriod("alice", f.getTimestamp(first)-10, f.getTimestamp(first+4)+10)
			require.NoError(t, f.verifyFile(proved.encodeFile()))
			change(proved)
			require.Error(t, f.verifyFile(proved.encodeFile()), "first=%d, %s", first, name)
			proved.repairTotals()
			require.Error(t, f.verifyFile(proved.encodeFile()), "first=%d, %s, with consistent totals", first, name)
		}
	}
}

// The bank knows all hashes, so it can move an entry at either end of the period into a boundary.
func TestEntriesHiddenInABoundaryFail(t *testing.T) {
	f := newFixture(t, 13)
	for name, test := range map[string]struct {
		change          func(p *proof)
		expectedMessage string
	}{
		"first": {func(p *proof) { p.MinTimestamp = f.getTimestamp(4) }, "does not precede min_timestamp"},
		"last":  {func(p *proof) { p.MaxTimestamp = f.getTimestamp(10) }, "does not follow max_timestamp"},
		"first, with another timestamp": {func(p *proof) {
			p.MinTimestamp, p.Before.CommitTimestamp = f.getTimestamp(4), f.getTimestamp(4)-1
		}, "signed state root"},
		"last, with another timestamp": {func(p *proof) {
			p.MaxTimestamp, p.After.CommitTimestamp = f.getTimestamp(10), f.getTimestamp(10)+1
		}, "signed state root"},
		"all earlier":     {func(p *proof) { p.Before, p.OpeningBalance, p.MinTimestamp = nil, 0, 0; p.repairTotals() }, "signed state root"},
		"all later":       {func(p *proof) { p.After, p.MaxTimestamp = nil, f.state.CutoffTimestamp }, "signed state root"},
		"early entry":     {func(p *proof) { p.MinTimestamp++ }, "line 2 has commit_timestamp"},
		"late entry":      {func(p *proof) { p.MaxTimestamp-- }, "line 6 has commit_timestamp"},
		"closing balance": {func(p *proof) { p.ClosingBalance++ }, "expected closing_balance"},
		"no earlier":      {func(p *proof) { p.Before.EntryCount = 0 }, "entry_count=0"},
		"no later":        {func(p *proof) { p.After.EntryCount = 0 }, "entry_count=0"},
		"too many later":  {func(p *proof) { p.After.EntryCount = 1<<64 - 1 }, "after the period"},
	} {
		proved := f.provePeriod("alice", f.getTimestamp(5), f.getTimestamp(9))
		test.change(proved)
		require.ErrorContains(t, f.verifyFile(proved.encodeFile()), test.expectedMessage, name)
	}
}

func TestFileHasNoUnverifiedText(t *testing.T) {
	f := newFixture(t, 3)
	file := string(f.provePeriod("alice", 0, f.state.CutoffTimestamp).encodeFile())
	require.NoError(t, f.verifyFile([]byte("\n"+strings.ReplaceAll(file, "\n", "\r\n\r\n"))))
	for _, replacement := range []string{`"amount":"9","amount":"2"`, `"note":"paid","amount":"2"`, `"Amount":"2"`} {
		require.ErrorContains(t, f.verifyFile([]byte(strings.Replace(file, `"amount":"2"`, replacement, 1))), "line 3 is not in the canonical encoding")
	}
	require.ErrorContains(t, f.verifyFile([]byte(file+"paid\n")), "line 5")
	require.ErrorContains(t, f.verifyFile([]byte(strings.Replace(file, "-v1", "-v3", 1))), `format="kalden-statement-v3" is not supported`)
	_, err := statetree.VerifyProof(strings.NewReader(file), evidence.GetPublicKey(evidence.DeriveKey("other")), nil)
	require.ErrorContains(t, err, "root key")
}

func TestProofRevealsNoOtherAccount(t *testing.T) {
	log := testlog.New()
	payroll := evidence.Transfer{}
	for index := range 100 {
		accountID := fmt.Sprintf("employee-%d", index)
		log.AddOpening(evidence.Opening{AccountID: accountID, Currency: "EUR"})
		payroll.Postings = append(payroll.Postings, testlog.NewTransfer("funding", accountID, int64(5000+index)).Postings...)
	}
	log.AddStored(log.SignTransfer("payroll", payroll))
	f := publishState(t, log)
	proved := f.provePeriod("employee-7", 0, f.state.CutoffTimestamp)
	require.NoError(t, f.verifyFile(proved.encodeFile()))
	require.Equal(t, []string{"funding"}, proved.entries[0].CounterpartyAccountIDs)
	require.Equal(t, 1, bytes.Count(proved.encodeFile(), []byte("employee")))
	require.NotEqual(t, f.state.Entries["employee-8"][0].Salt, proved.entries[0].Salt)

	// A hash that occurs twice, or that a correct guess reproduces, would show that a subtree is empty, unchanged or as guessed.
	later, guessed := *f.state, *f.state
	later.CutoffTimestamp++
	guessed.Secret = statetree.Secret(proved.Salt)
	hashes := map[tlog.Hash]bool{}
	for _, state := range []*testlog.State{f.state, &later, &guessed} {
		header, _ := log.ProveStatement(t, state, "employee-7", 0, state.CutoffTimestamp)
		require.Len(t, header.Path, 64)
		for _, hash := range header.Path {
			hashes[hash] = true
		}
	}
	require.Len(t, hashes, 3*64)
}

func TestAccountsWithACommonPrefixHaveLongerPaths(t *testing.T) {
	tree, nodes := statetree.Tree{Secret: testlog.Secret, CutoffTimestamp: 1}, []statetree.Node{{Hash: tlog.Hash{1}}, {Hash: tlog.Hash{2}}}
	nodes[1].Position[9] = 0x80
	path := tree.AppendPath(nil, nodes, statetree.LeafLevel, 0, nodes[0].Position)
	require.Len(t, path, 73)
	hash := nodes[0].Hash
	for _, sibling := range slices.Backward(path) {
		hash = tlog.NodeHash(hash, sibling)
	}
	require.Equal(t, tree.HashSubtree(nodes, statetree.LeafLevel, 0), hash)
}

// The account has 2^37 - 1 entries and the log 2^40 records, which is over a year of a bank's busiest merchant.
func TestLargestHeaderIsUnder10KB(t *testing.T) {
	f := newFixture(t, 3)
	proved := f.provePeriod("alice", f.getTimestamp(2), f.getTimestamp(2))
	proved.Before.Subtrees, proved.After.Subtrees = make(statetree.HashList, 36), make(statetree.HashList, 37)
	proved.Receipt = string(evidence.EncodeReceipt(append(f.Leaves[f.state.RootIndex], make([]byte, 16+evidence.MeasureBatchProof(16, 0))...),
		f.RecordSigner.GetCertificate(), 1<<39, make(tlog.RecordProof, 40), f.SignCheckpoint()))
	require.Less(t, len(statetree.AppendLine(nil, proved.Header)), 10_000)
}

// Published roots must verify forever, so no hash may change.
func TestVector(t *testing.T) {
	f := newFixture(t, 3)
	leaf, err := evidence.ParseLeaf(f.Leaves[f.state.RootIndex])
	require.NoError(t, err)
	require.Equal(t, "E17MwcOH+o5zWjExm1n2DtRnBLZli26LuQ6lfIuNRTA=", leaf.StateRoot.RootHash.String())
	require.Equal(t, "edf48cdf7eb8c5e94aba9e0c59c6cc97b9848531ba9cfa01e9538a8b3b66068d", fmt.Sprintf("%x", sha256.Sum256(f.provePeriod("alice", f.getTimestamp(2), f.getTimestamp(2)).encodeFile())))
}
