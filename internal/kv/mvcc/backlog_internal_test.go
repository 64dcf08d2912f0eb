package mvcc

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLateCommitShiftsBoundedEntryCount(t *testing.T) {
	target := &account{locks: lockList{newest: &lock{}}}
	for commitTimestamp := uint64(10 * maxShiftedEntryCount); commitTimestamp > 0; commitTimestamp-- {
		target.addEntry(recentEntry{Entry: Entry{CommitTimestamp: commitTimestamp, Amount: 1}})
		require.LessOrEqual(t, len(target.entries)-target.countEntriesUpTo(commitTimestamp), maxShiftedEntryCount)
	}
	require.Len(t, target.getUnnumbered(), 10*maxShiftedEntryCount)
}
