package keyindex

import (
	"errors"
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
)

var seedCount = flag.Uint64("seeds", 8, "number of seeds of TestRandomFaults")

const (
	smallMemoryBytes = 32 << 10
	largeMemoryBytes = 64 << 20
)

func TestOwnPeriodsNeedNoOtherNode(t *testing.T) {
	for _, memoryBytes := range []int64{smallMemoryBytes, largeMemoryBytes} {
		c := newTestCluster(t, 1, 1, memoryBytes)
		n := c.nodes[0]
		c.runPasses(12, 3000)
		c.advanceRange(c.ranges[0], 3000)
		c.splitRange(0)
		c.runPasses(5, 2000)
		c.requireComplete(n)
		statistics := n.index.GetStatistics()
		require.Zero(t, statistics.ArchiveCopyCount+statistics.PeerCopyCount)
		require.Equal(t, memoryBytes == smallMemoryBytes, statistics.ReadCount > 0)
		for _, member := range n.index.getPartitions() {
			require.LessOrEqual(t, len(member), 5)
		}

		c.restartNode(n, nil)
		c.world.RunFor(time.Second)
		c.requireComplete(n)
		require.Zero(t, n.index.GetStatistics().ArchiveCopyCount)
	}
}

func TestMemoryPressureDropsBasesWithoutWriting(t *testing.T) {
	c := newTestCluster(t, 1, 1, largeMemoryBytes)
	x := c.nodes[0].index
	c.runPasses(1, 20_000)
	c.runPasses(1, 100)
	before := x.GetStatistics()
	x.LimitResidentBases(1)
	c.world.RunFor(time.Second)
	c.requireComplete(c.nodes[0])
	require.Less(t, x.GetStatistics().ResidentBytes, before.ResidentBytes/10)
	require.Equal(t, before.WrittenBytes, x.GetStatistics().WrittenBytes)
}

func TestIndexThatIsBehindProvesNothing(t *testing.T) {
	c := newTestCluster(t, 1, 1, largeMemoryBytes)
	n, archived := c.nodes[0], c.ranges[0]
	key := c.drawKey(archived)
	c.advanceRange(archived, 100)
	require.False(t, n.isAbsent(archived, key, 1))
	c.advanceRange(archived, 0)
	c.runPasses(1, 100)
	c.advanceRange(archived, 100)
	require.True(t, n.isAbsent(archived, key, 2))
	require.False(t, n.isAbsent(archived, key, 3))
}

func TestEmptyStoreCopiesFromPeer(t *testing.T) {
	c := newTestCluster(t, 1, 4, smallMemoryBytes)
	c.runPasses(10, 3000)
	c.nodes[1].process.SetPaused(true)
	c.restartNode(c.nodes[0], vfs.NewCrashableMem())
	c.world.RunFor(time.Minute)
	c.requireComplete(c.nodes[0])
	require.Zero(t, c.nodes[0].index.GetStatistics().ArchiveCopyCount)
}

// freezeWithPartialScan freezes and purges a period, of which the scan of n finds no key.
func (c *testCluster) freezeWithPartialScan(n *testNode, isComplete bool) {
	nodes, archived := c.nodes, c.ranges[0]
	c.nodes = slices.DeleteFunc(slices.Clone(nodes), func(other *testNode) bool { return other == n })
	c.advanceRange(archived, 3000)
	c.nodes = nodes
	n.replicas[archived].SetPeriods(archived.history, archived.purgedCount)
	_, finish := n.replicas[archived].BeginScan()
	finish(isComplete)
	c.advanceRange(archived, 0)
	c.world.RunFor(5 * time.Second)
}

func TestPeerThatHasLostRowsDoesNotPassOnTheLoss(t *testing.T) {
	for _, incompleteIndex := range []int{1, 2} {
		for _, isOtherPeerPaused := range []bool{false, true} {
			c := newTestCluster(t, 1, 3, smallMemoryBytes)
			c.runPasses(3, 3000)
			c.freezeWithPartialScan(c.nodes[incompleteIndex], true)
			c.nodes[3-incompleteIndex].process.SetPaused(isOtherPeerPaused)
			c.restartNode(c.nodes[0], vfs.NewCrashableMem())
			c.world.RunFor(time.Minute)
			c.requireComplete(c.nodes[0])
		}
	}
}

func TestPeriodOfFailedScanIsCopied(t *testing.T) {
	c := newTestCluster(t, 1, 3, smallMemoryBytes)
	c.freezeWithPartialScan(c.nodes[0], false)
	c.requireComplete(c.nodes[0])
}

func TestUnitedPageEndsAtLowerResumeKey(t *testing.T) {
	partial, complete := KeyPage{Keys: [][]byte{{1}, {5}}}, KeyPage{Keys: [][]byte{{1}, {2}}, ResumeKey: []byte{3}}
	require.Equal(t, complete, KeyPage{}.UnitePage(partial).UnitePage(complete))
	require.Equal(t, complete, complete.UnitePage(partial))
}

func TestOldIndexCopiesOnlyMissingPeriods(t *testing.T) {
	c := newTestCluster(t, 1, 3, largeMemoryBytes)
	c.runPasses(1, 100_000)
	oldFiles := c.nodes[0].files.CrashClone(vfs.CrashCloneCfg{})
	c.runPasses(3, 1000)
	c.restartNode(c.nodes[0], oldFiles)
	c.world.RunFor(time.Second)
	c.requireComplete(c.nodes[0])
	statistics := c.nodes[0].index.GetStatistics()
	require.Less(t, statistics.WrittenBytes, uint64(statistics.StoredBytes/10))
}

func TestLastCopyIsBuiltFromColdRanges(t *testing.T) {
	c := newTestCluster(t, 1, 2, smallMemoryBytes)
	c.splitRangeAt(0, append(keyspace.TableRequest.GetStartKey(), 0x80))
	c.runPasses(3, 4000)
	for range 2 {
		c.advanceRange(c.ranges[0], 100)
	}
	for _, n := range c.nodes {
		c.restartNode(n, vfs.NewCrashableMem())
	}
	c.world.RunFor(10 * time.Second)
	for _, n := range c.nodes {
		c.requireComplete(n)
	}
	require.NotZero(t, c.nodes[0].index.GetStatistics().ArchiveCopyCount)
}

// A period that is newer than the next missing one must not hide the gap.
func TestSkippedPeriodStaysUncovered(t *testing.T) {
	c := newTestCluster(t, 1, 1, largeMemoryBytes)
	n := c.nodes[0]
	c.runPasses(1, 100)
	oldFiles := n.files.CrashClone(vfs.CrashCloneCfg{})
	c.runPasses(1, 100)
	c.advanceRange(c.ranges[0], 100)
	c.restartNode(n, oldFiles)
	c.world.RunFor(time.Second)
	c.requireNoFalseAbsence(n, 1)
	c.world.RunFor(10 * time.Second)
	c.requireComplete(n)
}

func TestPeriodThatArrivesDuringMergeIsKept(t *testing.T) {
	c := newTestCluster(t, 1, 1, largeMemoryBytes)
	n, archived := c.nodes[0], c.ranges[0]
	c.runPasses(1, 60_000)
	c.advanceRange(archived, 62_000)
	countRuns := func() int { return len(n.index.getPartitions()[0]) }
	require.True(t, c.world.RunUntil(time.Second, func() bool { return countRuns() == 2 }))
	c.advanceRange(archived, 0)
	c.advanceRange(archived, 10)
	require.True(t, c.world.RunUntil(time.Second, func() bool { return countRuns() == 3 }))
	c.world.RunFor(time.Second)
	require.Equal(t, 2, countRuns())
	c.requireComplete(n)
}

// A node whose replica is rebuilt, moved away or stopped does not learn that an operator has accepted the loss of a
// freeze. It returns with the index of the lost periods, at any distance from the new ones, and a peer may copy from it.
func TestPeriodOfLostEntriesIsReplaced(t *testing.T) {
	for _, missedPassCount := range []int{0, 1, 2, 3, maxHistoryLength + 3} {
		c := newTestCluster(t, 1, 3, largeMemoryBytes)
		n, archived := c.nodes[0], c.ranges[0]
		c.runPasses(2, 100)
		beforeLoss := *archived
		c.runPasses(2, 100)
		oldFiles, otherOldFiles := n.files.CrashClone(vfs.CrashCloneCfg{}), c.nodes[2].files.CrashClone(vfs.CrashCloneCfg{})
		*archived = beforeLoss
		for _, restarted := range c.nodes {
			c.restartNode(restarted, nil)
		}
		c.runPasses(missedPassCount, 100)
		c.restartNode(n, oldFiles)
		c.restartNode(c.nodes[1], vfs.NewCrashableMem())
		c.restartNode(c.nodes[2], otherOldFiles)
		n.injectFault = func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRemove {
				return errorfs.ErrInjected
			}
			return nil
		}
		c.nodes[2].injectFault = n.injectFault
		for range 2 {
			c.world.RunFor(10 * time.Second)
			c.requireNoFalseAbsence(n, 1)
			c.requireNoFalseAbsence(c.nodes[1], 1)
			c.runPasses(1, 100)
		}
		c.restartNode(n, nil)
		c.world.RunFor(10 * time.Second)
		c.requireComplete(n)
		c.requireComplete(c.nodes[1])
	}
}

// A delayed freeze has a lower timestamp than the lost one that it replaces.
func TestLostPeriodWithHigherIDProvesNothing(t *testing.T) {
	c := newTestCluster(t, 1, 1, largeMemoryBytes)
	n, archived := c.nodes[0], c.ranges[0]
	beforeLoss := *archived
	c.lastPeriodID = 100
	c.runPasses(1, 100)
	*archived, c.lastPeriodID = beforeLoss, 0
	c.restartNode(n, nil)
	c.runPasses(1, 100)
	c.requireNoFalseAbsence(n, 1)
}

// After a restart the rows of a replica are older than its index, until it has applied its log again.
func TestIndexThatIsAheadOfItsReplicaIsKept(t *testing.T) {
	c := newTestCluster(t, 1, 1, largeMemoryBytes)
	n, archived := c.nodes[0], c.ranges[0]
	c.runPasses(1, 100)
	flushed := *archived
	c.runPasses(2, 100)
	current := *archived
	*archived = flushed
	c.restartNode(n, nil)
	c.world.RunFor(time.Second)
	*archived = current
	n.replicas[archived].SetPeriods(archived.history, archived.purgedCount)
	c.requireComplete(n)
}

func TestPeerThatIsBehindServesNothing(t *testing.T) {
	c := newTestCluster(t, 1, 3, largeMemoryBytes)
	c.runPasses(1, 100)
	oldFiles, otherOldFiles := c.nodes[1].files.CrashClone(vfs.CrashCloneCfg{}), c.nodes[2].files.CrashClone(vfs.CrashCloneCfg{})
	c.runPasses(1, 100)
	c.restartNode(c.nodes[0], vfs.NewCrashableMem())
	c.restartNode(c.nodes[1], oldFiles)
	c.restartNode(c.nodes[2], otherOldFiles)
	c.world.RunFor(10 * time.Second)
	c.requireComplete(c.nodes[0])
}

func TestLostMiddleFileStaysUncovered(t *testing.T) {
	c := newTestCluster(t, 1, 1, largeMemoryBytes)
	n := c.nodes[0]
	for _, keyCount := range []int{20_000, 5000, 100} {
		c.runPasses(1, keyCount)
	}
	runs := n.index.getPartitions()[0]
	require.Len(t, runs, 3)
	files := n.files.CrashClone(vfs.CrashCloneCfg{})
	require.NoError(t, files.Remove(runs[1].file.path))
	c.restartNode(n, files)
	c.world.RunFor(time.Second)
	c.requireNoFalseAbsence(n, 1)
}

func TestDamageIsDetectedAndRepaired(t *testing.T) {
	damages := map[string]func(content []byte){
		"high part": func(content []byte) { content[3] ^= 1 },
		"low part":  func(content []byte) { content[blockSize-100] ^= 1 },
		"zeros":     func(content []byte) { clear(content[:blockSize]) },
		"misplaced": func(content []byte) { copy(content, content[blockSize:2*blockSize]) },
		"fence":     func(content []byte) { content[len(content)-footerSize-fenceSize] ^= 0x10 },
		"period":    func(content []byte) { content[len(content)-5] ^= 2 },
	}
	for name, damage := range damages {
		t.Run(name, func(t *testing.T) {
			for _, isRunning := range []bool{true, false} {
				c := newTestCluster(t, 1, 3, smallMemoryBytes)
				n := c.nodes[0]
				c.runPasses(1, 20_000)
				c.changeFile(n, n.listFiles()[0], damage)
				if isRunning {
					c.requireNoFalseAbsence(n, 1)
					c.world.RunFor(time.Second)
				}
				if !isRunning || n.index.GetStatistics().DamagedFileCount == 0 { // The footer is read only at the start.
					c.restartNode(n, nil)
					c.world.RunFor(time.Second)
				}
				c.requireNoFalseAbsence(n, 1)
				c.world.RunFor(time.Second)
				c.requireComplete(n)
				require.EqualValues(t, 1, n.index.GetStatistics().DamagedFileCount)
			}
		})
	}
}

func TestFilesOfAnotherStoreAreDeleted(t *testing.T) {
	foreign := newTestCluster(t, 1, 1, largeMemoryBytes)
	foreign.runPasses(3, 100)
	c := newTestCluster(t, 2, 1, largeMemoryBytes)
	c.runPasses(2, 100)
	c.nodes[0].storeID++
	c.restartNode(c.nodes[0], foreign.nodes[0].files)
	c.world.RunFor(10 * time.Second)
	c.requireComplete(c.nodes[0])
}

// A power loss at any file operation of merges and divisions costs no stored period.
func TestPowerLossKeepsStoredPeriods(t *testing.T) {
	c := newTestCluster(t, 1, 1, smallMemoryBytes)
	n := c.nodes[0]
	c.runPasses(3, 1500)
	var images []*vfs.MemFS
	n.injectFault = func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpRemove {
			images = append(images, n.files.CrashClone(vfs.CrashCloneCfg{}), n.files.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: c.random}))
		}
		return nil
	}
	c.advanceRange(c.ranges[0], 3000)
	c.splitRange(0)
	c.world.RunFor(time.Second)
	require.Greater(t, len(images), 20)
	for _, image := range images {
		c.restartNode(n, image)
		c.world.RunFor(10 * time.Second)
		c.requireComplete(n)
		require.Zero(t, n.index.GetStatistics().ArchiveCopyCount)
	}
}

func TestFilesOfRemovedReplicaExpire(t *testing.T) {
	c := newTestCluster(t, 1, 1, largeMemoryBytes)
	n := c.nodes[0]
	c.runPasses(2, 100)
	n.replicas[c.ranges[0]].Close()
	c.world.RunFor(unusedRetention / 2)
	require.NotEmpty(t, n.listFiles())
	c.world.RunFor(unusedRetention)
	require.Empty(t, n.listFiles())
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed, 3, smallMemoryBytes<<(seed%4))
			deliver := c.world.Route
			c.world.Route = func(from, to string, frame []byte) []time.Duration {
				return [][]time.Duration{nil, {0, time.Second}, deliver(from, to, frame)}[min(2, c.random.IntN(20))]
			}
			for range 120 {
				n := c.nodes[c.random.IntN(len(c.nodes))]
				c.injectRandomEvent(n)
				c.world.RunFor(c.world.DrawDuration(0, time.Millisecond<<c.random.IntN(11)))
				c.requireNoFalseAbsence(n, 50)
			}
			c.world.Route = deliver
			for range 2 {
				for _, n := range c.nodes {
					n.injectFault = nil
					c.requireNoFalseAbsence(n, 1) // It also finds all damage.
				}
				c.world.RunFor(time.Minute)
			}
			for _, n := range c.nodes {
				c.restartNode(n, nil) // It deletes the files whose removal has failed.
				c.world.RunFor(time.Minute)
				c.requireNoFalseAbsence(n, 1)
				c.world.RunFor(time.Minute)
				c.requireComplete(n)
			}
		})
	}
}

func (c *testCluster) injectRandomEvent(n *testNode) {
	rangeIndex := c.random.IntN(len(c.ranges))
	switch choice := c.random.IntN(30); {
	case choice == 0:
		c.splitRange(rangeIndex)
	case choice == 1:
		c.restartNode(n, vfs.NewCrashableMem())
	case choice <= 4:
		c.restartNode(n, nil)
	case choice <= 6:
		if paths := n.listFiles(); len(paths) > 0 {
			c.changeFile(n, paths[c.random.IntN(len(paths))], func(content []byte) {
				if len(content) > 0 {
					content[c.random.IntN(len(content))] ^= 1 << c.random.IntN(8)
				}
			})
		}
	case choice == 7:
		countdown := c.random.IntN(30)
		n.injectFault = func(errorfs.Op) error {
			if countdown--; countdown == 0 {
				return errors.New("injected I/O error")
			}
			return nil
		}
	default:
		c.advanceRange(c.ranges[rangeIndex], c.random.IntN(1<<c.random.IntN(13)))
	}
}

func FuzzHandleFrame(f *testing.F) {
	f.Add(append(beginMessage(messageRequest, 1), 0, 9, 0, 1)[1:])
	f.Add((&page{prefixes: []uint64{1, 5}, end: 9}).appendTo(beginMessage(messagePage, 1))[1:])
	f.Fuzz(func(t *testing.T, body []byte) {
		c := newTestCluster(t, 1, 1, smallMemoryBytes)
		c.runPasses(2, 10)
		c.nodes[0].HandleFrame("peer", append([]byte{protocol.FrameKeyIndex}, body...))
		c.world.RunFor(time.Second)
		c.requireComplete(c.nodes[0])
	})
}
