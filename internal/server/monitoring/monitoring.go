// Package monitoring has the metrics that nodes and gateways share, and the client of the readiness endpoint.
package monitoring

import (
	"crypto/tls"
	"math"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// GetVersion returns the module version of the binary, which `go build` derives from the Git tag or
// commit. It is "(devel)" for a build without Git.
func GetVersion() string {
	if build, isKnown := debug.ReadBuildInfo(); isKnown {
		return build.Main.Version
	}
	return "unknown"
}

// NewRegistry returns a registry with the runtime's metrics, the version, and the expiry of the
// certificate that each of tlsByName presents. Each must have GetCertificate.
func NewRegistry(tlsByName map[string]*tls.Config) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	factory := promauto.With(registry)
	factory.NewGauge(prometheus.GaugeOpts{
		Name: "kalden_build_info", Help: "Always 1; the label has the version.", ConstLabels: prometheus.Labels{"version": GetVersion()},
	}).Set(1)
	for name, settings := range tlsByName {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "kalden_certificate_expiry_timestamp_seconds", Help: "End of the validity of a certificate that the process presents.",
			ConstLabels: prometheus.Labels{"certificate": name},
		}, func() float64 {
			certificate, err := settings.GetCertificate(nil)
			if err != nil {
				return math.NaN()
			}
			return float64(certificate.Leaf.NotAfter.Unix())
		})
	}
	return registry
}

// ConvertBool returns the gauge value of a condition.
func ConvertBool(condition bool) float64 {
	if condition {
		return 1
	}
	return 0
}
