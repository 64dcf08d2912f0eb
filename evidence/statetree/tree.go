package statetree

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sort"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
)

// minLeafDepth is the depth of every account that shares no prefix of that length with another one, so
// the length of a path does not depend on the other accounts.
const minLeafDepth = 64

// Position is the path from the state root to an account: the CRC-32C of its ID, which is the order of
// the account table, and then the SHA-256 of the ID.
type Position [crc32.Size + sha256.Size]byte

var castagnoliTable = crc32.MakeTable(crc32.Castagnoli)

// ComputePosition returns the position of accountID.
func ComputePosition[T string | []byte](accountID T) (position Position) {
	input := append(make([]byte, 0, 64), accountID...)
	hash := sha256.Sum256(input)
	binary.BigEndian.PutUint32(position[:], crc32.Checksum(input, castagnoliTable))
	copy(position[crc32.Size:], hash[:])
	return position
}

// GetBits returns bitCount bits from startDepth on, as an integer.
func (p *Position) GetBits(startDepth, bitCount int) (value uint64) {
	for depth := startDepth; depth < startDepth+bitCount; depth++ {
		value = value<<1 | uint64(p.getBit(depth))
	}
	return value
}

func (p *Position) getBit(depth int) byte { return p[depth/8] >> (7 - depth%8) & 1 }

// Account is the state of an account: the RFC 6962 tree of its entries.
type Account struct {
	ID, Currency string
	Entries      evidence.Tree
}

func hashAccount(account *Account, salt []byte) tlog.Hash {
	input := appendString(appendString(appendString(append(make([]byte, 0, 192), tagLeaf), salt), account.ID), account.Currency)
	rootHash := account.Entries.ComputeRoot(nil)
	return sha256.Sum256(append(binary.BigEndian.AppendUint64(input, account.Entries.Size), rootHash[:]...))
}

// Node is an account, or a subtree with at least one account.
type Node struct {
	// Position is any position in the node.
	Position Position
	Hash     tlog.Hash
}

// SortNodes sorts nodes by position.
func SortNodes(nodes []Node) {
	slices.SortFunc(nodes, func(left, right Node) int { return bytes.Compare(left.Position[:], right.Position[:]) })
}

// Tree computes the hashes of the state tree of one cutoff. All of them change with the cutoff, and
// without Secret that of an empty subtree cannot be told from any other.
type Tree struct {
	Secret          Secret
	CutoffTimestamp uint64
}

// NewLeaf returns the node of account.
func (t *Tree) NewLeaf(account *Account) Node {
	return Node{Position: ComputePosition(account.ID), Hash: hashAccount(account, t.deriveAccountSalt(account.ID))}
}

func (t *Tree) deriveAccountSalt(accountID string) []byte {
	return t.Secret.deriveSalt(tagAccountSalt, t.CutoffTimestamp, accountID)
}

// Level is the depth of nodes that are the roots of subtrees, or LeafLevel.
type Level int

// LeafLevel is the Level of the results of NewLeaf.
const LeafLevel Level = minLeafDepth

// HashSubtree returns the hash of the subtree at depth that consists of nodes, which are sorted and at level.
// nodes may be empty only for the whole tree.
func (t *Tree) HashSubtree(nodes []Node, level Level, depth int) tlog.Hash {
	switch {
	case len(nodes) == 0:
		return t.hashEmptySubtree(Position{}, 0)
	case len(nodes) == 1 && depth >= int(level):
		return nodes[0].Hash
	}
	left, right := splitNodes(nodes, depth)
	return tlog.NodeHash(t.hashChild(left, right, level, depth), t.hashChild(right, left, level, depth))
}

// AppendPath appends the sibling hashes from depth down to the node that contains position, which must be among nodes.
func (t *Tree) AppendPath(path []tlog.Hash, nodes []Node, level Level, depth int, position Position) []tlog.Hash {
	for ; len(nodes) > 1 || len(nodes) == 1 && depth < int(level); depth++ {
		var siblings []Node
		if nodes, siblings = splitNodes(nodes, depth); position.getBit(depth) == 1 {
			nodes, siblings = siblings, nodes
		}
		path = append(path, t.hashChild(siblings, nodes, level, depth))
	}
	return path
}

func splitNodes(nodes []Node, depth int) (left, right []Node) {
	index := sort.Search(len(nodes), func(index int) bool { return nodes[index].Position.getBit(depth) == 1 })
	return nodes[:index], nodes[index:]
}

// hashChild returns the hash of the child that consists of nodes. Its parent is at parentDepth, and is not empty.
func (t *Tree) hashChild(nodes, siblings []Node, level Level, parentDepth int) tlog.Hash {
	if len(nodes) > 0 {
		return t.HashSubtree(nodes, level, parentDepth+1)
	}
	position := siblings[0].Position
	position[parentDepth/8] ^= 0x80 >> (parentDepth % 8)
	return t.hashEmptySubtree(position, parentDepth+1)
}

// hashEmptySubtree uses only the first depth bits of position.
func (t *Tree) hashEmptySubtree(position Position, depth int) tlog.Hash {
	if depth%8 != 0 {
		position[depth/8] &^= 0xff >> (depth % 8)
	}
	input := binary.BigEndian.AppendUint64(append(append(make([]byte, 0, 64), tagEmptySubtree), t.Secret[:]...), t.CutoffTimestamp)
	return sha256.Sum256(append(binary.BigEndian.AppendUint16(input, uint16(depth)), position[:(depth+7)/8]...))
}

// computeStateRoot returns the root that path, from the root down, gives for account.
func computeStateRoot(account *Account, salt []byte, path []tlog.Hash) tlog.Hash {
	hash, position := hashAccount(account, salt), ComputePosition(account.ID)
	for depth, sibling := range slices.Backward(path) {
		if position.getBit(depth) == 0 {
			hash = tlog.NodeHash(hash, sibling)
		} else {
			hash = tlog.NodeHash(sibling, hash)
		}
	}
	return hash
}
