package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/kalden/kalden/internal/replication/storage"
)

// rowDamage is the latest bit that damageRows has flipped.
type rowDamage struct {
	node *Node
	path string
}

// damageRows flips one bit in an sstable of target. The store must keep its identity, and a rebuilt
// replica must not help the lagging node to win an election.
func (r *run) damageRows(target *Node) bool {
	return r.changeStoppedDisk(target, func() {
		path, err := target.disk.flipRowBit(r.random)
		if r.reportFailure(err); path != "" {
			r.counts["damaged_rows"]++
			r.rowDamage = rowDamage{target, path}
		}
	})
}

// areRowsRepaired is false while the latest damageRows may be undetected or not yet repaired.
func (r *run) areRowsRepaired() bool {
	n := r.rowDamage.node
	if n == nil || n.opened == nil {
		return n == nil || n.isRemoved
	}
	_, statErr := n.disk.files.Stat(r.rowDamage.path)
	statistics := n.opened.Store.GetStatistics()
	isFound := statErr != nil || statistics.DamagedReplicaCount > 0
	return isFound && statistics.RebuildingReplicaCount+n.opened.Store.CountReplicasBelowFloor() == 0
}

// checkInvariants fails the run if a replica has stopped on a violation.
func (r *run) checkInvariants(n *Node) {
	if rangeIDs := n.opened.Store.ListStoppedRanges(); len(rangeIDs) > 0 {
		r.reportFailure(fmt.Errorf("%s violated an invariant in range_ids=%v; run the seed with -log", n.Name, rangeIDs))
	}
}

// flipRowBit returns an empty path if no sstable qualifies.
func (d *disk) flipRowBit(random *rand.Rand) (string, error) {
	var paths []string
	err := walkFiles(d.files, dataDirectory+"/store/rows", func(path string, _ bool) error {
		if !strings.HasSuffix(path, ".sst") {
			return nil
		}
		content, err := readFile(d.files, path)
		if hasOnlyIntactRows(content) {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil || len(paths) == 0 {
		return "", err
	}
	path := drawElement(random, paths...)
	content, err := readFile(d.files, path)
	if err != nil {
		return "", err
	}
	content[random.IntN(len(content))] ^= 1 << random.IntN(8)
	return path, writeFile(d.files, path, content)
}

// hasOnlyIntactRows is false for an sstable with metadata, whose loss retires the store.
func hasOnlyIntactRows(content []byte) bool {
	reader, err := sstable.NewMemReader(content, sstable.ReaderOptions{})
	if err != nil {
		return false
	}
	hasOnlyRows := false
	rows, err := reader.NewPointIter(context.Background(), sstable.IterOptions{})
	if err == nil {
		last := rows.Last()
		hasOnlyRows = last != nil && storage.Column(last.K.UserKey[0]) <= storage.ColumnLock
		err = rows.Close()
	}
	return errors.Join(err, reader.ValidateBlockChecksums(), reader.Close()) == nil && hasOnlyRows
}
