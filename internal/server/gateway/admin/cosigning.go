package admin

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
	"github.com/kalden/kalden/internal/domain/sealer"
	"github.com/kalden/kalden/internal/kv/oracle"
)

// maxWitnessLagMs is the threshold of deploy/prometheus/alerts.yml.
const maxWitnessLagMs = 30_000

var (
	witnessLagDescription = prometheus.NewDesc("kalden_cluster_witness_lag_seconds",
		"Age of the newest checkpoint that a witness has cosigned.", []string{"witness"}, nil)
	cosigningLagDescription = prometheus.NewDesc("kalden_cluster_cosigning_lag_seconds",
		"Age of the newest checkpoint that a quorum of witnesses has cosigned.", nil, nil)
)

// buildCosigningStatus returns nil if there is no witness.
func buildCosigningStatus(stored sealer.Cosigning, clock oracle.ClockStatus) *kaldenv1.CosigningStatus {
	if len(stored.Witnesses) == 0 {
		return nil
	}
	getLagMs := func(timestamp, firstTimestamp uint64) uint32 {
		return convertToMilliseconds(clock.GetAge(cmp.Or(timestamp, firstTimestamp)))
	}
	status := &kaldenv1.CosigningStatus{TreeSize: stored.Release.TreeSize, LagMs: getLagMs(stored.Release.Timestamp, stored.FirstTimestamp)}
	for _, state := range stored.Witnesses {
		status.Witnesses = append(status.Witnesses, &kaldenv1.WitnessStatus{
			Name: state.Name, TreeSize: state.TreeSize, Timestamp: state.Timestamp, Error: state.Error, LagMs: getLagMs(state.Timestamp, state.FirstTimestamp),
		})
	}
	return status
}

func collectCosigningMetrics(output chan<- prometheus.Metric, status *kaldenv1.CosigningStatus) {
	if status == nil {
		return
	}
	output <- prometheus.MustNewConstMetric(cosigningLagDescription, prometheus.GaugeValue, float64(status.LagMs)/1000)
	for _, witness := range status.Witnesses {
		output <- prometheus.MustNewConstMetric(witnessLagDescription, prometheus.GaugeValue, float64(witness.LagMs)/1000, witness.Name)
	}
}

func (d *diagnosis) checkWitnesses() {
	const action = "Check that `kalden witness run` is running. `kalden status` shows the last error of each witness."
	status := d.status.Cosigning
	if lagMs := status.GetLagMs(); lagMs > maxWitnessLagMs {
		age := (time.Duration(lagMs) * time.Millisecond).Round(time.Second)
		d.addProblem("cosigning_behind", warning, fmt.Sprintf("No quorum of witnesses has cosigned for %s, so new transfers have no cosigned receipt yet.", age), action)
	} else if behind := filterItems(status.GetWitnesses(), func(witness *kaldenv1.WitnessStatus) bool { return witness.LagMs > maxWitnessLagMs }); len(behind) > 0 {
		d.addProblem("witnesses_behind", warning, "The quorum of witnesses cosigns without "+joinNames(mapItems(behind, (*kaldenv1.WitnessStatus).GetName))+".", action)
	}
}
