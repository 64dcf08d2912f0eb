package placement

import (
	"bytes"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

// rangeClass selects the rules that place a range. It follows from the range's bounds and finality, and is stored.
type rangeClass byte

const (
	classPlacement rangeClass = iota
	classOracle
	// classHashed ranges hold accounts or requests, over which hashes spread the transfers evenly.
	classHashed
	// classTail is the last range of an evidence tail.
	classTail
	// classCold ranges still change, but not with each transfer: former tails, older entries of one account, and journals.
	classCold
	// classArchive ranges hold the rows that have left the hashed ones. They all grow at the same rate, so they
	// stay evenly spread only if they are balanced apart from those that have stopped growing.
	classArchive
	// classFinal ranges hold evidence, and have protocol.Descriptor.IsFinal.
	classFinal
	classCount
)

// tailPrefixSize is the length of the table byte and the tail index of an evidence key.
const tailPrefixSize = 2

func getRangeClass(descriptor *protocol.Descriptor) rangeClass {
	switch keyspace.GetTable(descriptor.StartKey) {
	case keyspace.TablePlacement:
		return classPlacement
	case keyspace.TableOracle:
		return classOracle
	case keyspace.TableRequest:
		return classHashed
	case keyspace.TableAccount:
		// A split leaves the newest entries of an account with its row.
		if accountKey, suffix, _ := keyspace.CutAccountKey(descriptor.StartKey); len(suffix) == 0 || !bytes.HasPrefix(descriptor.EndKey, accountKey) {
			return classHashed
		}
	case keyspace.TableEvidence:
		if len(descriptor.EndKey) <= tailPrefixSize {
			return classTail
		}
		if descriptor.IsFinal {
			return classFinal
		}
	case keyspace.TableJournal:
		if keyspace.IsArchiveKey(descriptor.StartKey) {
			return classArchive
		}
	}
	return classCold
}

// isFirstTail reports whether the evidence key is in the tail with index 0, which every cluster uses.
func isFirstTail(key []byte) bool { return len(key) < tailPrefixSize || key[1] == 0 }

// isFormerTail reports whether descriptor is an evidence range that has an end, and is not final yet.
func isFormerTail(descriptor *protocol.Descriptor) bool {
	return getRangeClass(descriptor) == classCold && isEvidenceKey(descriptor.StartKey)
}

func (c rangeClass) isSystem() bool { return c == classPlacement || c == classOracle }

func (c rangeClass) belongsOnHotSet() bool { return c == classHashed || c == classOracle }

func (c rangeClass) isWrittenByTransfers() bool { return c.belongsOnHotSet() || c == classTail }

// isHistory reports whether one replica can prove that it has the rows of a read, so that three replicas suffice.
func (c rangeClass) isHistory() bool { return c == classFinal || c == classArchive }

func (c rangeClass) getTargetCopysetCount() int {
	if c == classFinal || c == classCold {
		return targetCopysetCount + extraColdCopysetCount
	}
	return targetCopysetCount
}

func (c rangeClass) getMaxCopysetCount() int {
	return c.getTargetCopysetCount() + maxCopysetCount - targetCopysetCount
}

// getRangeWeight returns the expected share of a hashed range in the operations and the stored bytes: the
// number of 32-bit hash prefixes that it covers, doubled for accounts because a transfer writes two.
// Unlike a measured load it never changes, so balancing by it ends.
func getRangeWeight(descriptor *protocol.Descriptor) int64 {
	if getRangeClass(descriptor) != classHashed {
		return 0
	}
	minWeight := int64(1)
	if keyspace.GetTable(descriptor.StartKey) == keyspace.TableAccount {
		minWeight = 2
	}
	return max(minWeight, getHashPosition(descriptor.EndKey)-getHashPosition(descriptor.StartKey))
}
