package backuptest

import (
	"context"

	"google.golang.org/grpc"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/invariant"
)

// rootState is the state of a Cluster at its newest state root.
type rootState struct {
	secretCount, leafCount int
	cutoffTimestamp        uint64
	accounts               map[string]*statetree.Account
	balances               map[string]int64
}

// AddStateRoot commits a numbered secret and its state root, and returns the cutoff.
func (c *Cluster) AddStateRoot() uint64 {
	state := &c.rootState
	if state.secretCount++; state.accounts == nil {
		state.accounts, state.balances = map[string]*statetree.Account{}, map[string]int64{}
	}
	tree := statetree.Tree{Secret: statetree.Secret{1, byte(state.secretCount)}}
	c.addStateRecord(evidence.Record{Type: evidence.TypeStateSecret, Header: evidence.Header{RequestDigest: evidence.ComputeSecretDigest(state.secretCount), Salt: tree.Secret}})
	for _, data := range c.Leaves[state.leafCount:] {
		state.applyLeaf(&tree.Secret, data)
	}
	state.leafCount, state.cutoffTimestamp, tree.CutoffTimestamp = len(c.Leaves), c.Timestamp, c.Timestamp
	var nodes []statetree.Node
	for _, account := range state.accounts {
		nodes = append(nodes, tree.NewLeaf(account))
	}
	statetree.SortNodes(nodes)
	root := &evidence.StateRoot{CutoffTimestamp: tree.CutoffTimestamp, RootHash: tree.HashSubtree(nodes, statetree.LeafLevel, 0)}
	c.addStateRecord(evidence.Record{Type: evidence.TypeStateRoot, StateRoot: root})
	return tree.CutoffTimestamp
}

func (c *Cluster) addStateRecord(record evidence.Record) {
	record.KeyID, record.TransferID, record.RequestDigest = c.RecordSigner.GetKeyID(), c.IssueTimestamp(), record.ComputeStateDigest()
	c.CommitRecord(c.RecordSigner.SignRecords([][]byte{evidence.AppendRecord(nil, &record)})[0])
}

func (s *rootState) applyLeaf(secret *statetree.Secret, data []byte) {
	leaf, err := evidence.ParseLeaf(data)
	if err != nil {
		invariant.Failf("parse leaf=%x: %v", data, err)
	}
	effects, _ := leaf.ComputeEffects(nil) // The amounts of a test do not overflow.
	for _, effect := range effects {
		switch leaf.Type {
		case evidence.TypeOpening:
			s.accounts[effect.AccountID] = &statetree.Account{ID: effect.AccountID, Currency: effect.Currency}
		case evidence.TypeTransfer:
			s.balances[effect.AccountID] += effect.Amount
			entry := secret.NewEntry(&leaf.Record, effect.AccountID, effect.Amount)
			s.accounts[effect.AccountID].Entries.AppendSubtree(0, statetree.HashEntry(leaf.CommitTimestamp, s.balances[effect.AccountID], entry.HashDetails()), nil)
		}
	}
}

// SignSnapshotCatalog implements kaldenv1.BackupClient.
func (c *Cluster) SignSnapshotCatalog(_ context.Context, request *kaldenv1.SignSnapshotCatalogRequest, _ ...grpc.CallOption) (*kaldenv1.SignSnapshotCatalogResponse, error) {
	return &kaldenv1.SignSnapshotCatalogResponse{Signature: c.CheckpointSigner.SignSnapshotCatalog(request.CatalogHash)}, nil
}
