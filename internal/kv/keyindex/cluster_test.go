package keyindex

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/testing/simworld"
)

const testDirectory = "/keys"

func newRandom(seed uint64) *rand.Rand { return rand.New(rand.NewPCG(seed, 1)) }

func encodeRun(covered coverage, prefixes []uint64) *run {
	var encoder runEncoder
	encoder.addPrefixes(prefixes...)
	return encoder.finishRun(covered)
}

// testRange is a hot request range, with the sorted keys of each period that it has frozen.
type testRange struct {
	protocol.Descriptor
	periods     [][][]byte
	purgedCount uint64
	history     History
}

// testNode has a replica of every range.
type testNode struct {
	name     string
	storeID  protocol.StoreID
	files    *vfs.MemFS
	process  *simworld.Process
	index    *Index
	replicas map[*testRange]*Replica
	// injectFault, if set, is called before each file operation.
	injectFault func(errorfs.Op) error
}

func (n *testNode) HandleFrame(peer string, frame []byte) { n.index.HandleFrame(peer, frame) }

func (*testNode) HandleDisconnect(string) {}

type testCluster struct {
	t            testing.TB
	world        *simworld.World
	random       *rand.Rand
	memoryBytes  int64
	nodes        []*testNode
	ranges       []*testRange
	lastPeriodID uint64
}

func newTestCluster(t testing.TB, seed uint64, nodeCount int, memoryBytes int64) *testCluster {
	table := keyspace.TableRequest
	c := &testCluster{t: t, world: simworld.New(seed), random: newRandom(seed), memoryBytes: memoryBytes}
	t.Cleanup(c.world.Close)
	c.ranges = []*testRange{{Descriptor: protocol.Descriptor{StartKey: table.GetStartKey(), EndKey: table.GetEndKey()}}}
	for index := range nodeCount {
		c.nodes = append(c.nodes, &testNode{name: fmt.Sprint("node", index), storeID: 1, files: vfs.NewCrashableMem()})
		c.startNode(c.nodes[index])
	}
	return c
}

func (c *testCluster) startNode(n *testNode) {
	n.process, n.replicas, n.injectFault = c.world.NewProcess(n.name), make(map[*testRange]*Replica), nil
	n.process.Handler = n
	files := errorfs.Wrap(n.files, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if n.injectFault == nil {
			return nil
		}
		return n.injectFault(operation)
	}))
	n.index = Open(Options{
		Loop: n.process, Network: n.process, Logger: slog.New(slog.DiscardHandler), FS: files, Directory: testDirectory,
		StoreID: n.storeID, MemoryBytes: c.memoryBytes, Pacer: background.NewPacer(n.process),
		ListPeers: func(protocol.RangeID) (addresses []string, isRunning bool) {
			for _, other := range c.nodes {
				if other != n {
					addresses = append(addresses, other.name)
				}
			}
			return addresses, true
		},
		ScanArchive: func(startKey, endKey []byte, _, purgedID uint64, done func(KeyPage, error)) {
			n.process.After(time.Millisecond, func() { done(c.scanArchive(startKey, endKey, purgedID), nil) })
		},
	})
	for _, opened := range c.ranges {
		n.openReplica(opened)
	}
}

// scanArchive returns no key beyond the periods up to purgedID.
func (c *testCluster) scanArchive(startKey, endKey []byte, purgedID uint64) (scanned KeyPage) {
	const pageSize = 3000
	for _, source := range c.ranges {
		if bytes.Compare(startKey, source.EndKey) >= 0 || bytes.Compare(source.StartKey, endKey) >= 0 {
			continue
		}
		require.LessOrEqual(c.t, purgedID, source.history.GetID(source.purgedCount), "a cold range rejects this scan")
		for period, keys := range source.periods {
			if source.history.GetID(uint64(period)+1) > purgedID {
				break
			}
			keys = selectKeys(keys, startKey, endKey)
			scanned.Keys = append(scanned.Keys, keys[:min(len(keys), pageSize+1)]...)
		}
	}
	if slices.SortFunc(scanned.Keys, bytes.Compare); len(scanned.Keys) > pageSize {
		return KeyPage{Keys: scanned.Keys[:pageSize], ResumeKey: scanned.Keys[pageSize]}
	}
	return scanned
}

func selectKeys(keys [][]byte, startKey, endKey []byte) [][]byte {
	first, _ := slices.BinarySearchFunc(keys, startKey, bytes.Compare)
	end, _ := slices.BinarySearchFunc(keys, endKey, bytes.Compare)
	return keys[first:end]
}

// restartNode continues from files, or from what a power loss leaves if files is nil.
func (c *testCluster) restartNode(n *testNode, files *vfs.MemFS) {
	if n.process.Kill(true); files == nil {
		files = n.files.CrashClone(vfs.CrashCloneCfg{})
	}
	n.files = files
	c.startNode(n)
}

func (n *testNode) openReplica(opened *testRange) {
	n.replicas[opened] = n.index.AddReplica(&opened.Descriptor)
	if n.replicas[opened].SetPeriods(opened.history, opened.purgedCount); uint64(len(opened.periods)) > opened.purgedCount {
		n.scanPeriod(opened)
	}
}

func (n *testNode) scanPeriod(scanned *testRange) {
	n.replicas[scanned].SetPeriods(scanned.history, scanned.purgedCount)
	addKey, finish := n.replicas[scanned].BeginScan()
	for _, key := range scanned.periods[scanned.purgedCount] {
		addKey(key)
	}
	finish(true)
}

func (c *testCluster) drawKey(owner *testRange) []byte {
	inner := newSpan(owner.StartKey, owner.EndKey)
	key := GetLowestKey(inner.start + c.random.Uint64N(inner.end-inner.start))
	key[len(key)-1] = byte(c.random.Uint32())
	return key
}

// advanceRange purges the frozen period of advanced, or else freezes one of keyCount keys.
func (c *testCluster) advanceRange(advanced *testRange, keyCount int) {
	if uint64(len(advanced.periods)) > advanced.purgedCount {
		advanced.purgedCount++
		for _, n := range c.nodes {
			n.replicas[advanced].SetPeriods(advanced.history, advanced.purgedCount)
		}
		return
	}
	keys := make([][]byte, keyCount)
	for index := range keys {
		keys[index] = c.drawKey(advanced)
	}
	slices.SortFunc(keys, bytes.Compare)
	c.lastPeriodID++
	advanced.periods, advanced.history = append(advanced.periods, keys), advanced.history.AddPeriod(c.lastPeriodID)
	for _, n := range c.nodes {
		n.scanPeriod(advanced)
	}
}

// runPasses archives passCount periods of each range.
func (c *testCluster) runPasses(passCount, keyCount int) {
	for range 2 * passCount {
		for _, advanced := range c.ranges {
			c.advanceRange(advanced, keyCount)
		}
		c.world.RunFor(time.Second)
	}
}

func (c *testCluster) splitRange(index int) { c.splitRangeAt(index, c.drawKey(c.ranges[index])) }

func (c *testCluster) splitRangeAt(index int, splitKey []byte) {
	parent := c.ranges[index]
	left, right := &testRange{purgedCount: parent.purgedCount, history: parent.history}, &testRange{purgedCount: parent.purgedCount, history: parent.history}
	left.StartKey, left.EndKey, right.StartKey, right.EndKey = parent.StartKey, splitKey, splitKey, parent.EndKey
	c.ranges = slices.Replace(c.ranges, index, index+1, left, right)
	for _, n := range c.nodes {
		n.replicas[parent].Close()
	}
	for _, child := range []*testRange{left, right} {
		for _, keys := range parent.periods {
			child.periods = append(child.periods, selectKeys(keys, child.StartKey, child.EndKey))
		}
		for _, n := range c.nodes {
			n.openReplica(child)
		}
	}
}

func (n *testNode) isAbsent(owner *testRange, key []byte, periodCount uint64) bool {
	lookups := []Lookup{NewLookup(key)}
	n.index.RunLookups(lookups)
	return n.replicas[owner].ProveAbsence(lookups[0], owner.history.GetID(periodCount))
}

// requireNoFalseAbsence looks up one of every stride archived keys.
func (c *testCluster) requireNoFalseAbsence(n *testNode, stride int) {
	for _, checked := range c.ranges {
		for period, keys := range checked.periods {
			for index := c.random.IntN(stride); index < len(keys); index += stride {
				if n.isAbsent(checked, keys[index], uint64(period)+1) {
					c.t.Fatalf("%s reports key=%x of period=%d as absent", n.name, keys[index], period)
				}
			}
		}
	}
}

// requireComplete checks that n has every archived key, proves new keys absent with one read at most,
// and holds no more memory and files than it should.
func (c *testCluster) requireComplete(n *testNode) {
	c.requireNoFalseAbsence(n, 1)
	before, lookupCount := n.index.GetStatistics(), uint64(0)
	for _, checked := range c.ranges {
		for index := 0; index < 100 && checked.purgedCount > 0; index, lookupCount = index+1, lookupCount+1 {
			require.True(c.t, n.isAbsent(checked, c.drawKey(checked), checked.purgedCount), n.name)
		}
	}
	require.LessOrEqual(c.t, n.index.GetStatistics().ReadCount-before.ReadCount, lookupCount)
	require.Zero(c.t, before.IncompleteReplicaCount)
	require.LessOrEqual(c.t, before.ResidentBytes, c.memoryBytes)
	require.Empty(c.t, n.index.periods)
	require.Len(c.t, n.listFiles(), len(slices.Concat(n.index.getPartitions()...)))
}

func (n *testNode) listFiles() []string {
	names, _ := n.files.List(testDirectory) // The directory is created with the first file.
	slices.Sort(names)
	for index, name := range names {
		names[index] = testDirectory + "/" + name
	}
	return names
}

// changeFile also changes what an open handle reads.
func (c *testCluster) changeFile(n *testNode, path string, change func(content []byte)) {
	file, err := n.files.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	require.NoError(c.t, err)
	content, err := io.ReadAll(file)
	require.NoError(c.t, err)
	change(content)
	_, err = file.WriteAt(content, 0)
	require.NoError(c.t, err)
	require.NoError(c.t, file.Sync())
	require.NoError(c.t, file.Close())
}
