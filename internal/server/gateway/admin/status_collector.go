package admin

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/gateway/core"
	"github.com/kalden/kalden/internal/server/monitoring"
)

var clientExpiryDescription = prometheus.NewDesc("kalden_client_certificate_expiry_timestamp_seconds",
	"End of the validity of an accepted client certificate.", []string{"credential"}, nil)

// StatusCollector reads the state of the gateway and of the cluster at each scrape. It omits what
// it could not read, since a zero would look healthy.
type StatusCollector struct {
	Service     *Service
	Credentials *config.Credentials
	// CheckReadiness runs on the loop.
	CheckReadiness func() error
}

// Describe implements prometheus.Collector. It describes nothing, because the metrics vary.
func (StatusCollector) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (c StatusCollector) Collect(output chan<- prometheus.Metric) {
	addMetric := func(valueType prometheus.ValueType, name, help string, value float64) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, nil), valueType, value)
	}
	addGauge := func(name, help string, value float64) { addMetric(prometheus.GaugeValue, name, help, value) }

	expiryByName := map[string]time.Time{} // An edited file may repeat a name.
	credentials, _ := c.Credentials.ListCredentials()
	for _, credential := range credentials {
		if !credential.CertificateExpiry.IsZero() {
			expiryByName[credential.Name] = credential.CertificateExpiry
		}
	}
	for name, expiry := range expiryByName {
		output <- prometheus.MustNewConstMetric(clientExpiryDescription, prometheus.GaugeValue, float64(expiry.Unix()), name)
	}

	ctx, cancel := context.WithTimeout(context.Background(), core.DefaultTimeout)
	defer cancel()
	isReady, _ := core.CallLoop(ctx, c.Service.core, func(_ time.Duration, done func(bool, error)) { done(c.CheckReadiness() == nil, nil) })
	addGauge("kalden_gateway_ready", "1 if /readyz succeeds.", monitoring.ConvertBool(isReady))
	status, err := runAdminTask(ctx, c.Service, func(client placement.Client) (*kaldenv1.ClusterStatus, error) {
		return c.Service.collectStatus(client), nil
	})
	addGauge("kalden_cluster_placement_up", "1 if placement answered this gateway.", monitoring.ConvertBool(err == nil && !status.IsPartial))
	if err != nil {
		return
	}
	collectClockMetrics(output, status.Clock)
	collectCosigningMetrics(output, status.Cosigning)
	addGauge("kalden_cluster_waiting_replicas", "Replicas that stay out of their ranges until a node returns or an operator acts.", countWaitingReplicas(status))
	addGauge("kalden_cluster_oracle_up", "1 if the oracle's leader answered this gateway.", monitoring.ConvertBool(status.Oracle.Leader != ""))
	addGauge("kalden_cluster_evidence_tail_up", "1 if the leader of the evidence tail answered this gateway.", monitoring.ConvertBool(status.EvidenceTail.Leader != ""))
	if status.SealedTimestamp > 0 {
		addMetric(prometheus.CounterValue, "kalden_cluster_sealed_records_total", "Records in the sealed log.", float64(status.SealedRecordCount))
		addGauge("kalden_cluster_sealing_lag_seconds", "Age of the newest checkpoint that this gateway has seen.", float64(status.SealingLagMs)/1000)
	}
	if status.IndexLagMs > 0 {
		addGauge("kalden_cluster_index_lag_seconds", "Age of the newest snapshot of the search index that this gateway has seen.", float64(status.IndexLagMs)/1000)
	}
	if status.IsBackupAttached != nil {
		addGauge("kalden_cluster_backup_lag_seconds", "Age of the newest checkpoint in the attached backup, or 0 if none is attached.", float64(status.BackupLagMs)/1000)
	}
	if status.IsPartial {
		return
	}
	addGauge("kalden_cluster_nodes", "Nodes that are not decommissioned.", float64(status.NodeCount))
	addGauge("kalden_cluster_live_nodes", "Nodes that report to placement.", float64(status.LiveNodeCount))
	addGauge("kalden_cluster_ranges", "Ranges.", float64(status.RangeCount))
	addGauge("kalden_cluster_unavailable_ranges", "Ranges without a live majority.", float64(status.UnavailableRangeCount))
	addGauge("kalden_cluster_under_replicated_ranges", "Ranges with an unhealthy voter, or with a majority in one rack.", float64(status.UnderReplicatedRangeCount))
	addGauge("kalden_cluster_moving_ranges", "Ranges whose replicas or leader are being moved.", float64(status.MovingRangeCount))
	addGauge("kalden_cluster_purged_bound_age_seconds", "Highest age of a purged bound, among the hot ranges with rows to archive.", float64(status.PurgedBoundAgeMs)/1000)
	addGauge("kalden_cluster_archive_pass_age_seconds", "Age of the oldest unfinished archive pass.", float64(status.ArchivePassAgeMs)/1000)
	addGauge("kalden_cluster_locks", "Locks in all ranges that have a leader.", float64(status.LockCount))
	addGauge("kalden_cluster_oldest_lock_age_seconds", "Age of the oldest of those locks.", float64(status.OldestLockAgeMs)/1000)
}
