// Package placement decides where replicas and leaders are, and tells routers where ranges are.
//
// One Raft group replicates the node registry and the range directory. The Agent of each node
// reports to it and splits the node's own ranges. The leader of the group runs the scheduler.
// Nothing here is needed for safety: the directory is a hint, and ranges validate every command.
package placement

import (
	"cmp"
	"net"
	"time"

	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/network/quorum"
)

// Settings configures placement. A zero field selects its default. All nodes of a cluster should
// have the same settings, as the scheduler uses those of the node on which it runs.
type Settings struct {
	// ReplaceAfter is how long a node may be down before its replicas are rebuilt. Default: 5 minutes.
	ReplaceAfter time.Duration
	// ReplaceRackAfter replaces ReplaceAfter, if it is longer, while all nodes of a rack with
	// several nodes are down. A rack is replaced only if three others are live. Default: 30 minutes.
	ReplaceRackAfter time.Duration
	// MaxRangeBytes is the size at which a range splits. Default: 2 GiB, and twice that for accounts and
	// requests, whose size archiving keeps below that.
	MaxRangeBytes       uint64
	maxHashedRangeBytes uint64
	// SplitOperationRate is the lowest rate, in operations per second, at which a range splits by
	// load. Default: 2,500.
	SplitOperationRate float64
	// MovesPerNode limits the replicas that a node receives at one time. Default: 2.
	MovesPerNode int
	// MinHotCopysets is the smallest number of copysets of the hot set. Default: 3, or as many as fit a small cluster.
	MinHotCopysets int
	// NodeOperationRate is the operations per second that a node leads with slack. Default: 25,000
	// for each of up to eight CPUs.
	NodeOperationRate float64
	// ShrinkAfter is the period to whose peak demand the hot set shrinks. Default: a week.
	ShrinkAfter time.Duration
	// HotVoterCount, which is 3 or 6, is the voter count of the ranges that still change, where the racks allow it. Default: 6.
	HotVoterCount int
	// PreferredRacks is the order in which racks hold the leaders, until Client.PreferRacks replaces it. Default: none.
	PreferredRacks []string
}

// GetMaxRangeBytes returns MaxRangeBytes or its default.
func (s Settings) GetMaxRangeBytes() uint64 { return s.applyDefaults().MaxRangeBytes }

func (s Settings) applyDefaults() Settings {
	s.ReplaceAfter = cmp.Or(s.ReplaceAfter, 5*time.Minute)
	s.ReplaceRackAfter = max(s.ReplaceAfter, cmp.Or(s.ReplaceRackAfter, 30*time.Minute))
	s.maxHashedRangeBytes = cmp.Or(s.MaxRangeBytes, 2*defaultMaxRangeBytes)
	s.MaxRangeBytes = cmp.Or(s.MaxRangeBytes, defaultMaxRangeBytes)
	s.SplitOperationRate = cmp.Or(s.SplitOperationRate, 2500)
	s.MovesPerNode = cmp.Or(s.MovesPerNode, 2)
	s.ShrinkAfter = cmp.Or(s.ShrinkAfter, 7*24*time.Hour)
	s.HotVoterCount = cmp.Or(s.HotVoterCount, quorum.MaxVoterCount)
	return s
}

const (
	// defaultMaxRangeBytes gives a node with 2 TB about a thousand replicas (journal/decisions/cold-ranges.md).
	defaultMaxRangeBytes = 2 << 30
	// defaultMinHotCopysets carry a step from idle to 100,000 transfers/s, which no move could follow in time.
	defaultMinHotCopysets = 3

	// A node acquires copysets of a class until it has targetCopysetCount, which sets the parallelism of its
	// repair. Above maxCopysetCount its smallest copyset is emptied.
	targetCopysetCount = 4
	maxCopysetCount    = 8
	// Full evidence is three quarters of a node's data, so both limits are higher for it.
	extraColdCopysetCount = 4
)

// Intervals, before protocol.Timing is applied.
const (
	reportInterval = 200 * time.Millisecond
	// silenceTimeout is the time without a report after which a node is down.
	silenceTimeout    = silentReportLimit * reportInterval
	silentReportLimit = 4
	// idleReportInterval is below silenceTimeout, for which a new leader waits for the first reports.
	idleReportInterval = 3 * reportInterval
	requestTimeout     = 2 * time.Second
	pollInterval       = 20 * time.Millisecond
)

// Node identifies a node and its current store.
type Node struct {
	Name    string           `json:"name"`
	Rack    string           `json:"rack"`
	Address string           `json:"address"`
	Store   protocol.StoreID `json:"store"`
	// Machine names the server that runs the node. Default: the host of Address.
	Machine string `json:"machine,omitempty"`
}

func (n *Node) getMachine() string {
	host, _, _ := net.SplitHostPort(n.Address)
	return cmp.Or(n.Machine, host, n.Address)
}

// GetLocation returns the store and address of the node.
func (n Node) GetLocation() protocol.Location {
	return protocol.Location{Store: n.Store, Address: n.Address}
}

func getReportInterval(isIdle bool) time.Duration {
	if isIdle {
		return idleReportInterval
	}
	return reportInterval
}
