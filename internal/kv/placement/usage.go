package placement

import (
	"cmp"
	"math"
	"time"

	"github.com/kalden/kalden/internal/base/keyspace"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/protocol"
)

const (
	// A leader carries operationRatePerCPU with slack on each of up to maxUsefulCPUCount CPUs. Its one
	// event loop limits it beyond those.
	operationRatePerCPU = 25_000
	maxUsefulCPUCount   = 8
	// maxDelayFactor bounds how much slower than that late timers can show a machine to be.
	maxDelayFactor = 4
	// hashedDiskFraction leaves the rest of a disk for compactions and for the time that growth takes.
	hashedDiskFraction = 0.6
	// requestBytesPerFilterByte is the ratio of a request row to its 10 bits in a Bloom filter.
	requestBytesPerFilterByte = 40
	// An eviction ratio below minEvictionRatio is that of dormant accounts, which no cache holds.
	minEvictionRatio, maxEvictionRatio = 0.05, 0.5
	// maxAccountLoadRate accounts a second take a node half a core or more, and as many reads of its disk.
	maxAccountLoadRate = 5000
	// maxPageRate statement pages a second take a leader about as much CPU time.
	maxPageRate = 15_000
	// maxStoredAccountBytes covers an account's row, and the outdated copies that no merge has dropped.
	maxStoredAccountBytes = 200
)

// usage holds the fractions that a node uses of what it carries with slack.
type usage struct {
	// Load is that of all ranges that the node leads. Disk and Memory are those of its hashed replicas.
	Load   float64 `json:"load,omitempty"`
	Disk   float64 `json:"disk,omitempty"`
	Memory float64 `json:"memory,omitempty"`
	// Reads is that of the accounts which it loads from storage, mostly as their leader, and of the statement pages that it reads.
	Reads float64 `json:"reads,omitempty"`
	// HasUncachedAccounts is set if the stored accounts cannot fit the cache. Unlike evictions it shows at once after a restart.
	HasUncachedAccounts bool `json:"has_uncached_accounts,omitempty"`
}

// diskMeasurement is in bytes.
type diskMeasurement struct {
	available, total uint64
	// stored covers all rows of the store. Unlike total it excludes other users of the disk.
	stored, accounts, requests uint64
}

// GetDiskUsage returns the latest measurement, or zeros before the first.
func (a *Agent) GetDiskUsage() (availableBytes, totalBytes uint64) {
	return a.disk.available, a.disk.total
}

func (a *Agent) measureDisk() {
	if a.options.GetDiskUsage == nil || a.isMeasuringDisk {
		return
	}
	a.isMeasuringDisk = true
	var disk diskMeasurement
	var err error
	estimateBytes := func(first, last keyspace.Table) uint64 {
		return a.store.EstimateBytes(first.GetStartKey(), last.GetEndKey())
	}
	a.loop.Go(func() {
		disk.available, disk.total, err = a.options.GetDiskUsage()
		disk.stored = estimateBytes(keyspace.TablePlacement, keyspace.TableJournal)
		disk.accounts = estimateBytes(keyspace.TableAccount, keyspace.TableAccount)
		disk.requests = estimateBytes(keyspace.TableRequest, keyspace.TableRequest)
	}, func() {
		a.isMeasuringDisk = false
		if err != nil {
			a.logger.Warn("could not measure disk usage", "error", err)
			return
		}
		a.disk = disk
	})
}

// cacheMeter estimates the accounts in use as a multiple of the capacity of the account cache.
type cacheMeter struct {
	// A window lasts for as many writes as the cache has slots.
	windowStart, latest mvcc.CacheStatistics
	// isWarm is false in the first window after a replica has stopped, which evicts that replica's accounts.
	isWarm        bool
	evictionRatio float64
	// loadRate is the accounts read from storage per second, and pageRate the statement pages, up to sampleTime.
	loadRate, pageRate float64
	sampleTime         time.Duration
}

// updateLoadRate must precede addSample.
func (m *cacheMeter) updateLoadRate(sample mvcc.CacheStatistics, now time.Duration) {
	if now > m.sampleTime {
		seconds := (now - m.sampleTime).Seconds()
		m.loadRate, m.pageRate, m.sampleTime = float64(sample.LoadCount-m.latest.LoadCount)/seconds, float64(sample.PageCount-m.latest.PageCount)/seconds, now
	}
}

func (m *cacheMeter) addSample(sample mvcc.CacheStatistics) {
	m.latest = sample
	if writeCount := sample.WriteCount - m.windowStart.WriteCount; writeCount > sample.SlotCount {
		if m.isWarm {
			m.evictionRatio = float64(sample.EvictionCount-m.windowStart.EvictionCount) / float64(writeCount)
		}
		m.windowStart, m.isWarm = sample, true
	}
}

func (m *cacheMeter) restartWindow() { m.windowStart, m.isWarm, m.evictionRatio = m.latest, false, 0 }

func (m *cacheMeter) getReadUsage() float64 {
	return m.loadRate/maxAccountLoadRate + m.pageRate/maxPageRate
}

func (m *cacheMeter) getUsage() float64 {
	if m.evictionRatio >= minEvictionRatio {
		return 1 / (1 - min(m.evictionRatio, maxEvictionRatio))
	}
	return float64(m.latest.UsedSlotCount) / float64(max(1, m.latest.SlotCount))
}

func (a *Agent) getOperationRate() float64 {
	return cmp.Or(a.settings.NodeOperationRate, operationRatePerCPU*float64(min(a.options.CPUCount, maxUsefulCPUCount)))
}

// getDelayFactor returns how much slower a node is than its operation rate, if its timers are late by loopDelay.
func getDelayFactor(loopDelay time.Duration, timing protocol.Timing) float64 {
	return min(max(1, float64(loopDelay)/float64(timing.Apply(minOverloadDelay))), maxDelayFactor)
}

// computeUsage returns the usage of the node if it leads load operations per second. CPU time would not do
// as a measure: the loop's batches shrink with the load, so it is busy even at a low one.
func (a *Agent) computeUsage(load float64) usage {
	filterUsage := float64(a.disk.requests) / requestBytesPerFilterByte / float64(max(1, a.options.BlockCacheBytes))
	roundFraction := func(fraction float64) float64 { return math.Round(fraction*1e4) / 1e4 }
	return usage{
		Load:   roundFraction(getDelayFactor(a.loopDelay, a.timing) * load / a.getOperationRate()),
		Disk:   roundFraction(float64(a.disk.accounts+a.disk.requests) / hashedDiskFraction / float64(max(1, a.disk.stored+a.disk.available))),
		Memory: roundFraction(max(a.cache.getUsage(), filterUsage)),
		Reads:  roundFraction(a.cache.getReadUsage()),

		HasUncachedAccounts: a.disk.accounts/maxStoredAccountBytes > a.cache.latest.SlotCount,
	}
}
