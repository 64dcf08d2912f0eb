package node

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kalden/kalden/internal/base/background"
	"github.com/kalden/kalden/internal/base/eventloop"
	"github.com/kalden/kalden/internal/kv/archive"
	"github.com/kalden/kalden/internal/kv/keyindex"
	"github.com/kalden/kalden/internal/kv/mvcc"
	"github.com/kalden/kalden/internal/network/health"
	"github.com/kalden/kalden/internal/network/inbound"
	"github.com/kalden/kalden/internal/replication/multiraft"
	"github.com/kalden/kalden/internal/server/monitoring"
)

const (
	maxMonitoringConnectionCount = 64
	sampleInterval               = time.Second
	// maxSampleAge is the age of the latest sample from which the loop counts as blocked.
	maxSampleAge = 5 * time.Second
)

// sample is the state of a node, copied on the loop for the HTTP handlers.
type sample struct {
	multiraft.Statistics
	pacer                      background.Statistics
	time                       time.Time
	isHealthy                  bool
	degradedCause              health.Cause
	degradedLinks              map[string]health.Cause
	replicaCount               int
	keyIndex                   keyindex.Statistics
	archive                    archive.Statistics
	accounts                   mvcc.CacheStatistics
	locks                      mvcc.LockStatus
	availableBytes, totalBytes uint64
}

func (s *sample) isLive() bool { return time.Since(s.time) < maxSampleAge }

func (s *sample) isReady() bool { return s.isLive() && s.isHealthy }

func (n *Node) takeSample() *sample {
	current := &sample{
		Statistics: n.Store.GetStatistics(), pacer: n.Store.GetPacer().GetStatistics(), time: time.Now(), degradedCause: n.Health.GetStatus().Cause,
		degradedLinks: n.Health.ListDegradedLinks(),
		isHealthy:     n.Store.IsHealthy(), replicaCount: n.Store.GetReplicaCount(), locks: n.resolver.GetLockStatus(),
	}
	current.keyIndex = n.KeyIndex.GetStatistics()
	current.accounts = n.accounts.GetStatistics()
	current.archive = n.Archiver.GetStatistics()
	current.availableBytes, current.totalBytes = n.agent.GetDiskUsage()
	return current
}

// serveMonitoring serves /metrics, /healthz and /readyz, which reveal no ledger data.
func serveMonitoring(ctx context.Context, address string, clusterTLS *tls.Config, loop eventloop.Loop, node *Node) error {
	var latest atomic.Pointer[sample]
	latest.Store(&sample{time: time.Now()})
	loop.Post(func() { eventloop.Repeat(loop, sampleInterval, func() { latest.Store(node.takeSample()) }) })
	registry := monitoring.NewRegistry(map[string]*tls.Config{"cluster": clusterTLS})
	registerMetrics(registry, latest.Load)

	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.Handle("GET /healthz", newCheckHandler(func() bool { return latest.Load().isLive() }))
	mux.Handle("GET /readyz", newCheckHandler(func() bool { return latest.Load().isReady() }))
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", address)
	if err != nil {
		return fmt.Errorf("monitoring_address: %w", err)
	}
	server := &http.Server{Handler: mux, ReadTimeout: 5 * time.Second, WriteTimeout: 30 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 64 << 10}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(inbound.LimitListener(listener, maxMonitoringConnectionCount)); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("monitoring_address: %w", err)
	}
	return nil
}

func newCheckHandler(check func() bool) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		if !check() {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}
}

func registerMetrics(registry prometheus.Registerer, getSample func() *sample) {
	factory := promauto.With(registry)
	addCounter := func(name, help string, getValue func(*sample) uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: "kalden_node_" + name, Help: help},
			func() float64 { return float64(getValue(getSample())) })
	}
	addGauge := func(name, help string, getValue func(*sample) float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "kalden_node_" + name, Help: help},
			func() float64 { return getValue(getSample()) })
	}
	addCounter("log_syncs_total", "Batches written to the Raft log.", func(s *sample) uint64 { return s.LogSyncCount })
	addCounter("log_bytes_total", "Bytes written to the Raft log.", func(s *sample) uint64 { return s.LogWrittenBytes })
	addCounter("flushes_total", "Flushes of the write-back buffers.", func(s *sample) uint64 { return s.FlushCount })
	addCounter("dropped_reads_total", "Reads that needed the disk, and were dropped or refused under overload.", func(s *sample) uint64 { return s.DroppedReadCount })
	addCounter("pages_total", "Statement pages read from hot ranges.", func(s *sample) uint64 { return s.accounts.PageCount })
	addCounter("page_file_reads_total", "File reads for statement pages, on hot and cold ranges.", func(s *sample) uint64 { return s.accounts.PageFileReadCount })
	addCounter("elections_total", "Elections won.", func(s *sample) uint64 { return s.ElectionCount })
	addCounter("snapshots_total", "Snapshots sent and installed.", func(s *sample) uint64 { return s.SnapshotCount })
	addCounter("archived_rows_total", "Rows copied to cold ranges.", func(s *sample) uint64 { return s.archive.CopiedRowCount })
	addCounter("archive_purges_total", "Periods purged from hot ranges.", func(s *sample) uint64 { return s.archive.PurgeCount })
	addCounter("archive_failures_total", "Archive passes that a range did not answer.", func(s *sample) uint64 { return s.archive.FailedPassCount })
	addCounter("scrubbed_bytes_total", "Bytes of sstables whose checksums the scrubber has verified.", func(s *sample) uint64 { return s.ScrubbedBytes })
	addCounter("scrub_passes_total", "Complete passes of the scrubber over all sstables.", func(s *sample) uint64 { return s.ScrubPassCount })
	addCounter("damaged_replicas_total", "Replicas discarded because their rows were damaged.", func(s *sample) uint64 { return s.DamagedReplicaCount })
	addCounter("key_index_absent_total", "Request keys that the key index has proved new.", func(s *sample) uint64 { return s.keyIndex.AbsentCount })
	addCounter("key_index_matches_total", "Request keys that matched the key index and went to a cold range.", func(s *sample) uint64 { return s.keyIndex.MatchCount })
	addCounter("key_index_uncovered_total", "Request keys that went to a cold range because the key index was incomplete.", func(s *sample) uint64 { return s.keyIndex.UncoveredCount })
	addCounter("key_index_reads_total", "Blocks read for lookups in the key index.", func(s *sample) uint64 { return s.keyIndex.ReadCount })
	addCounter("key_index_written_bytes_total", "Bytes written to the key index.", func(s *sample) uint64 { return s.keyIndex.WrittenBytes })
	addCounter("key_index_discarded_files_total", "Damaged or incomplete files of the key index.", func(s *sample) uint64 { return s.keyIndex.DamagedFileCount })
	addGauge("key_index_bytes", "Size of the key index on disk.", func(s *sample) float64 { return float64(s.keyIndex.StoredBytes) })
	addGauge("key_index_memory_bytes", "Size of the key index in memory.", func(s *sample) float64 { return float64(s.keyIndex.ResidentBytes) })
	addGauge("key_index_incomplete_replicas", "Request replicas whose archived keys are not all in the key index.", func(s *sample) float64 { return float64(s.keyIndex.IncompleteReplicaCount) })
	addGauge("rebuilding_replicas", "Damaged replicas that are not yet rebuilt.", func(s *sample) float64 { return float64(s.RebuildingReplicaCount) })
	addGauge("stopped_replicas", "Replicas stopped by a violated invariant.", func(s *sample) float64 { return float64(s.StoppedReplicaCount) })
	addGauge("buffered_bytes", "Bytes in the write-back buffers.", func(s *sample) float64 { return float64(s.BufferedBytes) })
	addGauge("queued_bytes", "Bytes of requests that wait for a Raft round.", func(s *sample) float64 { return float64(s.QueuedBytes) })
	addGauge("replicas", "Replicas on the store.", func(s *sample) float64 { return float64(s.replicaCount) })
	addGauge("locks", "Locks in the ranges that the node leads.", func(s *sample) float64 { return float64(s.locks.Count) })
	addGauge("oldest_lock_age_seconds", "Age of the oldest of those locks.", func(s *sample) float64 { return s.locks.OldestAge.Seconds() })
	addGauge("ready", "1 if /readyz succeeds.", func(s *sample) float64 { return monitoring.ConvertBool(s.isReady()) })
	addGauge("disk_available_bytes", "Free space of the data directory's file system.", func(s *sample) float64 { return float64(s.availableBytes) })
	addGauge("disk_size_bytes", "Size of that file system.", func(s *sample) float64 { return float64(s.totalBytes) })
	addGauge("background_limit_bytes_per_second", "Rate to which background work is paced, or 0 for no limit.", func(s *sample) float64 { return s.pacer.BytesPerSecond })
	for class := range background.ClassCount {
		factory.NewCounterFunc(prometheus.CounterOpts{
			Name: "kalden_node_background_bytes_total", Help: "Cost of background work, by class.", ConstLabels: prometheus.Labels{"class": class.String()},
		}, func() float64 { return float64(getSample().pacer.ChargedBytes[class]) })
	}
	for _, cause := range health.NodeCauses {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kalden_node_degraded", Help: "1 while the node hands over its leaders for this cause.", ConstLabels: prometheus.Labels{"cause": string(cause)},
		}, func() float64 { return monitoring.ConvertBool(getSample().degradedCause == cause) })
	}
	link := prometheus.NewDesc("kalden_node_degraded_link", "1 while the link to peer is worse than the others of both its ends.", []string{"peer", "cause"}, nil)
	registry.MustRegister(prometheus.CollectorFunc(func(metrics chan<- prometheus.Metric) {
		metrics <- prometheus.MustNewConstMetric(link, prometheus.GaugeValue, 0, "", "") // The metric exists without a degraded link too.
		for peer, cause := range getSample().degradedLinks {
			if metric, err := prometheus.NewConstMetric(link, prometheus.GaugeValue, 1, peer, string(cause)); err == nil {
				metrics <- metric
			}
		}
	}))
}
