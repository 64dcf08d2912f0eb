package restore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/kalden/kalden/evidence"
	"github.com/kalden/kalden/evidence/tiles"
	"github.com/kalden/kalden/evidence/verifier"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/domain/attestation"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/operations/backupformat"
	"github.com/kalden/kalden/internal/operations/provision"
	"github.com/kalden/kalden/internal/replication/storage"
)

// The stages of a parallel restore (docs/operations/backup.md). The last has one task per node, and the others one per shard.
const (
	stageKeys   = "keys"
	stageVerify = "verify"
	stageReplay = "replay"
	stageStore  = "store"
)

const (
	// hashPrefixCount is the number of values of the two key bytes that select the shard of an account or request.
	hashPrefixCount  = 1 << 16
	minShardsPerNode = 4
	// recordsPerShard bounds the work that a crash loses. The number of streams is the square of the shard count.
	recordsPerShard = 8_000_000
	readWorkerCount = 8
)

// parallelPlan is all that the nodes of a parallel restore must agree on. It holds no private key.
type parallelPlan struct {
	// Arguments is the hash of the options that the plan depends on.
	Arguments string
	// Build is that of the planning binary. Another one might place the ranges differently.
	Build                                string
	Topology                             provision.Topology
	PlacementSeed                        uint64
	VerifierSeed                         string
	RootKey                              ed25519.PublicKey
	SignedCheckpoint, ReleasedCheckpoint []byte
	AcceptsRepeatedKeys                  bool `json:",omitempty"`
	ChecksTerms                          bool `json:",omitempty"`
	StoredCheckpoint                     []byte
	Manifest                             backupformat.Manifest
	Attested                             attestation.State
	StoredStatus                         backupformat.Status
	IsFork                               bool
	// SegmentLists has the hashes of the lists that precede the manifest's own.
	SegmentLists      []string
	MinStartTimestamp uint64
	RangeBytes        int
	TreeSize          uint64
	Snapshot          plannedSnapshot
	// EvidenceBounds has, for each shard, the lowest transfer ID of its evidence rows.
	EvidenceBounds []uint64
}

func (p *parallelPlan) getShardCount() int { return len(p.EvidenceBounds) }

func (p *parallelPlan) getTailCount() int { return cmp.Or(p.Topology.EvidenceTailCount, 1) }

// getSlice returns the bundles that the tasks of shard read from the backup, and whose journal items it has.
func (p *parallelPlan) getSlice(shard int) verifier.Slice {
	getStartBundle := func(shard int) uint64 {
		return p.Snapshot.TreeSize/evidence.BundleSize + uint64(shard)*p.countBundles()/uint64(p.getShardCount())
	}
	return verifier.Slice{StartBundle: getStartBundle(shard), EndBundle: getStartBundle(shard + 1), WorkerCount: readWorkerCount}
}

// countBundles omits those that end by the snapshot.
func (p *parallelPlan) countBundles() uint64 {
	return tiles.CountBundles(p.TreeSize) - p.Snapshot.TreeSize/evidence.BundleSize
}

// getHashBound returns the lowest value of the two key bytes that selects shard.
func (p *parallelPlan) getHashBound(shard int) int {
	return (shard*hashPrefixCount + p.getShardCount() - 1) / p.getShardCount()
}

// divideLog chooses the shards such that most evidence rows stay on the node that reads them.
func (p *parallelPlan) divideLog(ctx context.Context, export *tiles.Snapshot) error {
	nodeCount := uint64(len(p.Topology.Nodes))
	shardCount := nodeCount * max(minShardsPerNode, (p.TreeSize-p.Snapshot.TreeSize)/nodeCount/recordsPerShard)
	p.EvidenceBounds = make([]uint64, max(1, min(shardCount, hashPrefixCount, p.countBundles())))
	shard := 0
	return tiles.RunPipeline(ctx, 1, uint64(p.getShardCount()), 4*readWorkerCount, func(index uint64) func() (uint64, error) {
		return func() (uint64, error) {
			leaves, err := tiles.ReadLeaves(export, tiles.GetBundle(p.getSlice(int(index)).StartBundle, p.TreeSize))
			if err != nil {
				return 0, err
			}
			commitTimestamp, _, err := evidence.CutLeaf(leaves[0])
			return commitTimestamp, err
		}
	}, func(commitTimestamp uint64) error {
		shard++
		p.EvidenceBounds[shard] = max(commitTimestamp, p.EvidenceBounds[shard-1]+1)
		return nil
	})
}

// selectShard returns the shard of a key outside the journal table.
func (p *parallelPlan) selectShard(key []byte) int {
	if keyspace.GetTable(key) != keyspace.TableEvidence {
		return int(binary.BigEndian.Uint16(key[1:])) * p.getShardCount() / hashPrefixCount
	}
	transferID := binary.BigEndian.Uint64(key[2:])
	return sort.Search(p.getShardCount(), func(shard int) bool { return p.EvidenceBounds[shard] > transferID }) - 1
}

// listSpans returns the keys of shard. The spans of all shards partition the tables that a restore fills.
func (p *parallelPlan) listSpans(shard int) (spans []storage.Span) {
	shardCount := p.getShardCount()
	// addSpan divides [startKey, endKey) at the shardCount-1 ascending keys of getBound, and adds the part with the given index.
	addSpan := func(index int, startKey, endKey []byte, getBound func(index int) []byte) {
		if index > 0 {
			startKey = getBound(index)
		}
		if index+1 < shardCount {
			endKey = getBound(index + 1)
		}
		spans = append(spans, storage.Span{StartKey: startKey, EndKey: endKey})
	}
	archiveBounds := [][]byte{keyspace.GetArchiveStartKey(), keyspace.AppendArchiveKey(nil, keyspace.TableRequest.GetStartKey()), keyspace.TableJournal.GetEndKey()}
	for tableIndex, table := range []keyspace.Table{keyspace.TableAccount, keyspace.TableRequest} {
		getBound := func(index int) []byte {
			return binary.BigEndian.AppendUint16(table.GetStartKey(), uint16(p.getHashBound(index)))
		}
		addSpan(shard, table.GetStartKey(), table.GetEndKey(), getBound)
		addSpan(shard, archiveBounds[tableIndex], archiveBounds[tableIndex+1], func(index int) []byte { return keyspace.AppendArchiveKey(nil, getBound(index)) })
	}
	for tail, startKey := 0, keyspace.TableEvidence.GetStartKey(); tail < p.getTailCount(); tail++ {
		endKey := keyspace.TableEvidence.GetEndKey()
		if tail+1 < p.getTailCount() {
			endKey = append(keyspace.TableEvidence.GetStartKey(), byte(tail+1))
		}
		addSpan(shard, startKey, endKey, func(index int) []byte { return keyspace.AppendEvidenceKey(nil, byte(tail), p.EvidenceBounds[index]) })
		startKey = endKey
	}
	// Journal items are in descending order, after the head.
	addSpan(shardCount-1-shard, keyspace.TableJournal.GetStartKey(), keyspace.GetArchiveStartKey(), func(index int) []byte {
		return keyspace.AppendDescending(sealer.GetJournalKey(), p.getSlice(shardCount-index).StartBundle-1)
	})
	return spans
}

// divideSpans divides spans at the splitKeys that lie within them.
func divideSpans(spans []storage.Span, splitKeys [][]byte) (parts []storage.Span) {
	slices.SortFunc(splitKeys, bytes.Compare)
	for _, span := range spans {
		for _, key := range splitKeys {
			if bytes.Compare(span.StartKey, key) < 0 && bytes.Compare(key, span.EndKey) < 0 {
				parts, span.StartKey = append(parts, storage.Span{StartKey: span.StartKey, EndKey: key}), key
			}
		}
		parts = append(parts, span)
	}
	return parts
}

// isHotKey reports whether key is in a table whose ranges must stay few. Such a range has rows of many shards.
func isHotKey(key []byte) bool {
	return keyspace.GetTable(key) == keyspace.TableAccount || keyspace.GetTable(key) == keyspace.TableRequest
}
