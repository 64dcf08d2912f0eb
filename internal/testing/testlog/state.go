package testlog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
)

// Secret is the salt of the record of AddStateSecret.
var Secret = statetree.Secret([]byte("a 16-byte secret"))

// State is the state of a log at a cutoff. Tests may change any field.
type State struct {
	statetree.Tree
	// Entries has a key for each account, all of which are in EUR.
	Entries map[string][]statetree.Entry
	// RootIndex is set by AddStateRoot.
	RootIndex int
}

// AddStateRecord commits a state secret or a state root with its own request digest.
func (l *Log) AddStateRecord(record evidence.Record) {
	record.Header = evidence.Header{KeyID: l.RecordSigner.GetKeyID(), TransferID: l.issueTimestamp(), RequestDigest: record.ComputeStateDigest(), Salt: record.Salt}
	l.AddStored(l.RecordSigner.SignRecords([][]byte{evidence.AppendRecord(nil, &record)})[0])
}

// AddStateSecret commits Secret.
func (l *Log) AddStateSecret() {
	l.AddStateRecord(evidence.Record{Type: evidence.TypeStateSecret, Header: evidence.Header{Salt: Secret}})
}

// AddNumberedSecret commits a secret that depends on number, and returns it.
func (l *Log) AddNumberedSecret(number int) statetree.PeriodSecret {
	secret := statetree.Secret{1, byte(number)}
	l.AddStateRecord(evidence.Record{Type: evidence.TypeStateSecret, Header: evidence.Header{RequestDigest: evidence.ComputeSecretDigest(number), Salt: secret}})
	return statetree.PeriodSecret{Secret: secret, LastTimestamp: l.Timestamp}
}

// ComputeState returns the state after all leaves, under Secret.
func (l *Log) ComputeState(t testing.TB) *State {
	return l.ComputeSaltedState(t, statetree.Secrets{{Secret: Secret, LastTimestamp: l.Timestamp}})
}

// ComputeSaltedState is ComputeState under secrets, which must cover all leaves.
func (l *Log) ComputeSaltedState(t testing.TB, secrets statetree.Secrets) *State {
	state := &State{Tree: secrets.FindSecret(l.Timestamp).NewTree(l.Timestamp), Entries: map[string][]statetree.Entry{}}
	balances := map[string]int64{}
	for _, data := range l.Leaves {
		leaf, err := evidence.ParseLeaf(data)
		require.NoError(t, err)
		if leaf.Type == evidence.TypeOpening {
			state.Entries[leaf.Opening.AccountID] = nil
		}
		changes, err := leaf.Transfer.ComputeEntries(nil)
		require.NoError(t, err)
		for _, change := range changes {
			balances[change.AccountID] += change.Amount
			entries, entry := state.Entries[change.AccountID], secrets.FindSecret(leaf.CommitTimestamp).NewEntry(&leaf.Record, change.AccountID, change.Amount)
			entry.SequenceNumber, entry.CommitTimestamp, entry.Balance = uint64(len(entries)+1), leaf.CommitTimestamp, balances[change.AccountID]
			state.Entries[change.AccountID] = append(entries, entry)
		}
	}
	return state
}

func (s *State) buildAccount(accountID string) *statetree.Account {
	account := &statetree.Account{ID: accountID, Currency: "EUR"}
	for _, entry := range s.Entries[accountID] {
		account.Entries.AppendSubtree(0, entry.ComputeLeafHash(), nil)
	}
	return account
}

func (s *State) listLeaves() (leaves []statetree.Node) {
	for accountID := range s.Entries {
		leaves = append(leaves, s.NewLeaf(s.buildAccount(accountID)))
	}
	statetree.SortNodes(leaves)
	return leaves
}

// AddStateRoot commits the root of state.
func (l *Log) AddStateRoot(state *State) {
	state.RootIndex = len(l.Leaves)
	l.AddStateRecord(evidence.Record{Type: evidence.TypeStateRoot, StateRoot: &evidence.StateRoot{
		CutoffTimestamp: state.CutoffTimestamp, RootHash: state.HashSubtree(state.listLeaves(), statetree.LeafLevel, 0),
	}})
}

// AddTwoTreeRoot commits the root of state, with that of second as its ExternalIDRootHash.
func (l *Log) AddTwoTreeRoot(state, second *State) {
	state.RootIndex, second.RootIndex = len(l.Leaves), len(l.Leaves)
	l.AddStateRecord(evidence.Record{Type: evidence.TypeStateRoot, StateRoot: &evidence.StateRoot{
		CutoffTimestamp: state.CutoffTimestamp, RootHash: state.HashSubtree(state.listLeaves(), statetree.LeafLevel, 0),
		ExternalIDRootHash: second.HashSubtree(second.listLeaves(), statetree.LeafLevel, 0),
	}})
}

// AddIdentifiedTransfer commits a transfer of 1 to "alice" with externalID.
func (l *Log) AddIdentifiedTransfer(externalID string) {
	l.AddRecord(evidence.Record{Type: evidence.TypeTransfer, Transfer: evidence.Transfer{
		ExternalID: externalID, Postings: []evidence.Posting{{DebitAccountID: "funding", CreditAccountID: "alice", Amount: 1, Currency: "EUR"}},
	}})
}

// BuildReceipt returns the receipt of a record that is not a key change.
func (l *Log) BuildReceipt(t testing.TB, index int) []byte {
	hashes := evidence.HashLeaves(l.Leaves)
	proof, err := tlog.ProveRecord(int64(len(hashes)), int64(index), tlog.HashReaderFunc(func(storedIndexes []int64) (results []tlog.Hash, _ error) {
		for _, storedIndex := range storedIndexes {
			height, index := tlog.SplitStoredHashIndex(storedIndex)
			results = append(results, evidence.ComputeRoot(hashes[index<<height:][:1<<height]))
		}
		return results, nil
	}))
	require.NoError(t, err)
	return evidence.EncodeReceipt(l.Leaves[index], l.RecordSigner.GetCertificate(), uint64(index), proof, l.SignCheckpoint())
}

// ProveStatement returns the lines of a proof against the root of state.
func (l *Log) ProveStatement(t testing.TB, state *State, accountID string, minTimestamp, maxTimestamp uint64) (*statetree.Header, []statetree.Entry) {
	period, entries := statetree.Period{MinTimestamp: minTimestamp, MaxTimestamp: maxTimestamp}, state.Entries[accountID]
	var included []statetree.Entry
	var hashes []tlog.Hash
	for index, entry := range entries {
		switch hashes = append(hashes, entry.ComputeLeafHash()); {
		case entry.CommitTimestamp < minTimestamp:
			period.Previous, period.Last = &entries[index], &entries[index]
		case entry.CommitTimestamp <= maxTimestamp:
			entry.Salt = slices.Clone(entry.Salt)
			included, period.Last = append(included, entry), &entries[index]
		case period.Next == nil:
			period.Next = &entries[index]
		}
	}
	header, err := state.NewHeader(state.buildAccount(accountID), period, func(subtrees []statetree.Subtree) (results []tlog.Hash, _ error) {
		for _, subtree := range subtrees {
			results = append(results, evidence.ComputeRoot(hashes[subtree.StartIndex:subtree.GetEndIndex()]))
		}
		return results, nil
	})
	require.NoError(t, err)
	header.Path = state.AppendPath(nil, state.listLeaves(), statetree.LeafLevel, 0, statetree.ComputePosition(accountID))
	header.Receipt = string(l.BuildReceipt(t, state.RootIndex))
	return header, included
}
