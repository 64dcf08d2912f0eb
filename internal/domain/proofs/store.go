package proofs

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence/statetree"
	"github.com/kalden/kalden/internal/base/codec"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/txn"
)

const (
	// A segment is the subtree at segmentLevel, which one gateway computes, and a page the one at pageLevel, which is one row.
	segmentLevel = 8
	pageLevel    = 18
	segmentCount = 1 << segmentLevel
	// A chunk is an aligned run of entries of one account. The hashes within it are recomputed from the entries.
	chunkHeight = 8
	chunkSize   = 1 << chunkHeight
)

// The first byte of the name of a derived row. A changed encoding needs a new one.
const (
	// These three continue with a slot and an index, and their version is a cutoff. A page lists its accounts, a
	// directory the nodes of a segment's pages, and a segment its own node. All omit empty subtrees.
	kindPage byte = iota + 1
	kindDirectory
	kindSegment
	// kindLease continues like them. Its version is its expiry, and its value the cutoff.
	kindLease
	// kindChunk continues with an account key and an index. It lists the subtrees of chunkHeight and above that end with the chunk.
	// Its version is the cutoff of the root that stored it, so that it replaces one whose secret was lost. Earlier releases used its last commit timestamp.
	kindChunk
	// kindProgress continues with an account key and Root.RebuildTimestamp. It has the account as of its version, and all chunks up to then are stored.
	kindProgress
	// kindRotatedChunk is kindChunk for a root with IsRotated. The other rows of the first such root are those of a rebuild.
	kindRotatedChunk
)

// externalIDKindOffset is added to the kind of each row of the tree that covers external IDs.
const externalIDKindOffset = 0x10

func (r Root) convertKind(kind byte) byte {
	if r.coversExternalIDs {
		return kind + externalIDKindOffset
	}
	return kind
}

func getRowName(kind byte, root Root, index uint64) []byte {
	return binary.BigEndian.AppendUint32([]byte{root.convertKind(kind), root.Slot}, uint32(index))
}

func getChunkName(root Root, accountID string, chunkIndex uint64) []byte {
	kind := kindChunk
	if root.IsRotated {
		kind = kindRotatedChunk
	}
	return binary.BigEndian.AppendUint64(keyspace.AppendAccountKey([]byte{root.convertKind(kind)}, accountID), chunkIndex)
}

func getProgressName(accountID string, root Root) []byte {
	return binary.BigEndian.AppendUint64(keyspace.AppendAccountKey([]byte{root.convertKind(kindProgress)}, accountID), root.RebuildTimestamp)
}

func newWrite(name []byte, version uint64, value []byte) txn.DerivedWrite {
	return txn.DerivedWrite{Name: name, DerivedRow: txn.DerivedRow{Version: version, Value: value}}
}

func appendAccount(buffer []byte, account *statetree.Account) []byte {
	buffer = codec.AppendUvarint(codec.AppendBytes(codec.AppendBytes(buffer, account.ID), account.Currency), account.Entries.Size)
	return statetree.HashList(account.Entries.Subtrees).AppendBytes(codec.AppendUvarint(buffer, len(account.Entries.Subtrees)))
}

func decodeAccounts(value []byte) (accounts []statetree.Account, err error) {
	reader := codec.NewReader(value)
	for reader.Len() > 0 && err == nil {
		account := statetree.Account{ID: string(reader.ReadBytes()), Currency: string(reader.ReadBytes())}
		account.Entries.Size = reader.ReadUvarint()
		account.Entries.Subtrees, err = statetree.ParseHashList(reader.ReadFixed(reader.ReadCount() * tlog.HashSize))
		accounts = append(accounts, account)
	}
	return accounts, cmp.Or(err, reader.Err())
}

// nodePrefixSize is the part of a position that a stored node keeps. It exceeds pageLevel.
const nodePrefixSize = 3

func appendNodes(buffer []byte, nodes ...statetree.Node) []byte {
	for _, node := range nodes {
		buffer = append(append(buffer, node.Position[:nodePrefixSize]...), node.Hash[:]...)
	}
	return buffer
}

func decodeNodes(value []byte) (nodes []statetree.Node, err error) {
	reader := codec.NewReader(value)
	for reader.Len() > 0 {
		var node statetree.Node
		copy(node.Position[:], reader.ReadFixed(nodePrefixSize))
		copy(node.Hash[:], reader.ReadFixed(tlog.HashSize))
		nodes = append(nodes, node)
	}
	return nodes, reader.Err()
}

// store makes the calls of one task.
type store struct {
	*Options
	task *eventloop.Task
	// deadline is zero in a publication, whose calls each have stepTimeout and yield to transfers.
	deadline time.Duration
	// isCancelled, if set, makes callClient fail with errCancelled.
	isCancelled func() bool
}

func (s *Service) newStore(task *eventloop.Task, deadline time.Duration) *store {
	return &store{Options: &s.options, task: task, deadline: deadline}
}

func (s *store) getDeadline() time.Duration { return cmp.Or(s.deadline, s.Loop.Now()+stepTimeout) }

// callClient awaits a method of txn.Client.
func callClient[A, T any](s *store, method func(*txn.Client, A, time.Duration, func(T, error)), argument A) (T, error) {
	if s.isCancelled != nil && s.isCancelled() {
		return *new(T), errCancelled
	}
	client := s.Transactions
	if s.deadline == 0 {
		client = s.PacedTransactions
	}
	return eventloop.Await(s.task, func(done func(T, error)) { method(client, argument, s.getDeadline(), done) })
}

func (s *store) getTimestamp() (uint64, error) {
	return eventloop.Await(s.task, func(done func(uint64, error)) { s.Transactions.GetTimestamp(s.getDeadline(), done) })
}

func (s *store) readRows(names ...[]byte) ([]txn.DerivedRow, error) {
	return callClient(s, (*txn.Client).ReadDerivedRows, names)
}

func (s *store) putRows(writes ...txn.DerivedWrite) error {
	_, err := callClient(s, (*txn.Client).PutDerivedRows, writes)
	return err
}

func (s *store) readEvidence(transferIDs []uint64) ([]txn.Evidence, error) {
	return callClient(s, (*txn.Client).ReadEvidenceBatch, transferIDs)
}

// readSegments returns the nodes of the computed segments that are not empty, and the indexes of those that are not computed.
func (s *store) readSegments(root Root) (nodes []statetree.Node, missingIndexes []uint64, err error) {
	names := make([][]byte, segmentCount)
	for index := range names {
		names[index] = getRowName(kindSegment, root, uint64(index))
	}
	stored, err := s.readRows(names...)
	if err != nil {
		return nil, nil, err
	}
	var encoded []byte
	for index, row := range stored {
		switch {
		case row.Version > root.CutoffTimestamp:
			return nil, nil, errLostRows
		case row.Version < root.CutoffTimestamp:
			missingIndexes = append(missingIndexes, uint64(index))
		default:
			encoded = append(encoded, row.Value...)
		}
	}
	nodes, err = decodeNodes(encoded)
	return nodes, missingIndexes, err
}

// errLostRows is also the result of a read that two later roots have overtaken.
var errLostRows = fmt.Errorf("%w: stored hashes are missing; if that persists, run `kalden evidence publish-state --rebuild`", ErrRootUnavailable)
