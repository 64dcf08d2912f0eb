package backup

import (
	"bytes"
	"sync"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/internal/operations/backupformat"
)

// snapshotView is what the rounds have learned for the snapshotWriter.
type snapshotView struct {
	canSign       bool
	revokedKeyIDs []uint64
	// rootTimestamp is the highest known cutoff of a state root, whose record has committed by rootCommitBound.
	rootTimestamp, rootCommitBound uint64
}

// signedCatalog has the fields Snapshots and SnapshotTimestamp of a manifest.
type signedCatalog struct {
	signature       []byte
	newestTimestamp uint64
}

// snapshotExchange is all that the rounds and the snapshotWriter share, besides sharedState.
type snapshotExchange struct {
	mutex sync.Mutex
	view  snapshotView
	// catalog is nil until the snapshotWriter has loaded that of the manifest.
	catalog *signedCatalog
}

func (e *snapshotExchange) getView() snapshotView {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.view
}

func (e *snapshotExchange) observeResponse(prepared *kaldenv1.PrepareBackupResponse) {
	e.observeRoot(prepared.StateRootTimestamp, prepared.CurrentTimestamp)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.view.canSign, e.view.revokedKeyIDs = prepared.CanSignSnapshots, prepared.RevokedKeyIds
}

// observeLeaves finds a state root up to 2 s before a gateway reports it.
func (e *snapshotExchange) observeLeaves(leaves [][]byte) {
	for _, data := range leaves {
		if evidence.PeekRecordType(data) != evidence.TypeStateRoot {
			continue
		}
		if leaf, err := evidence.ParseLeaf(data); err == nil {
			e.observeRoot(leaf.StateRoot.CutoffTimestamp, leaf.CommitTimestamp)
		}
	}
}

func (e *snapshotExchange) observeRoot(cutoffTimestamp, commitBound uint64) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if cutoffTimestamp > e.view.rootTimestamp || cutoffTimestamp == e.view.rootTimestamp && commitBound < e.view.rootCommitBound {
		e.view.rootTimestamp, e.view.rootCommitBound = cutoffTimestamp, commitBound
	}
}

func (e *snapshotExchange) setCatalog(catalog signedCatalog) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.catalog = &catalog
}

// copyCatalogTo returns false, and changes nothing, until the snapshotWriter has taken over a catalog.
func (e *snapshotExchange) copyCatalogTo(next *backupformat.Manifest) (isTakenOver bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.catalog != nil {
		next.Snapshots, next.SnapshotTimestamp = e.catalog.signature, e.catalog.newestTimestamp
	}
	return e.catalog != nil
}

func (e *snapshotExchange) isCommittedBy(stored *backupformat.Manifest) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return e.catalog == nil || bytes.Equal(e.catalog.signature, stored.Snapshots)
}
