package client

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/url"
	"path/filepath"
	"time"

	"github.com/kalden/kalden/internal/base/textfile"
)

const clusterFileVersion = 1

// Options configures a Client. A zero number or duration selects the default.
type Options struct {
	// URLs lists the gateways, as https://host:port.
	URLs []string
	// CAFile holds the CA of the gateways' certificates. Empty selects the system's roots.
	CAFile string
	// The client authenticates with Token, or with CertificateFile and KeyFile.
	Token           string
	CertificateFile string
	KeyFile         string
	// Timeout bounds asynchronous calls, and blocking calls whose context has no deadline. It
	// includes all retries. The default is 5 s.
	Timeout time.Duration
	// SilenceTimeout is how long a gateway may send nothing, not even a heartbeat, before its calls
	// move to another gateway. The default is 150 ms for transfers, and 300 ms for reads, whose results can be large.
	SilenceTimeout time.Duration
	// MaxAttempts limits how often one call is sent. By default only the deadline does.
	MaxAttempts int
	// MaxPendingCalls limits the unfinished transfers, and separately those of bulk work and the reads. Further
	// calls are refused as overloaded, and take no memory. The default is 262,144.
	MaxPendingCalls int
	// StreamsPerGateway is the number of transfer streams, and of read streams, to each gateway.
	// The default is 1.
	StreamsPerGateway int
}

// LoadOptions reads the gateways and credentials from a cluster.json file. Relative paths in it
// start at the file's directory.
func LoadOptions(path string) (Options, error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return Options{}, fmt.Errorf("read cluster file: %w", err)
	}
	var file struct {
		Version         int    `json:"version"`
		CAFile          string `json:"ca_file"`
		Token           string `json:"token"`
		CertificateFile string `json:"certificate_file"`
		KeyFile         string `json:"key_file"`
		Gateways        []struct {
			URL string `json:"url"`
		} `json:"gateways"`
	}
	if err := json.Unmarshal(content, &file); err != nil {
		return Options{}, fmt.Errorf("parse cluster file %s: %w", path, err)
	}
	if file.Version > clusterFileVersion {
		return Options{}, fmt.Errorf("cluster file %s has version=%d; this client reads version %d", path, file.Version, clusterFileVersion)
	}
	resolvePath := func(name string) string {
		if name == "" || filepath.IsAbs(name) {
			return name
		}
		return filepath.Join(filepath.Dir(path), name)
	}
	options := Options{
		CAFile:          resolvePath(file.CAFile),
		Token:           file.Token,
		CertificateFile: resolvePath(file.CertificateFile),
		KeyFile:         resolvePath(file.KeyFile),
	}
	for _, gateway := range file.Gateways {
		options.URLs = append(options.URLs, gateway.URL)
	}
	return options, nil
}

func (o *Options) applyDefaults() error {
	switch {
	case len(o.URLs) == 0:
		return errors.New("option URLs is empty: at least one gateway is required")
	case o.Token == "" && o.CertificateFile == "":
		return errors.New("options Token and CertificateFile are both empty: one credential is required")
	case min(o.Timeout, o.SilenceTimeout) < 0 || min(o.MaxAttempts, o.MaxPendingCalls, o.StreamsPerGateway) < 0:
		return fmt.Errorf("options Timeout=%s, SilenceTimeout=%s, MaxAttempts=%d, MaxPendingCalls=%d and StreamsPerGateway=%d must not be negative",
			o.Timeout, o.SilenceTimeout, o.MaxAttempts, o.MaxPendingCalls, o.StreamsPerGateway)
	case min(cmp.Or(o.Timeout, time.Second), cmp.Or(o.SilenceTimeout, time.Second)) < time.Millisecond:
		// An untyped constant such as 5 is nanoseconds.
		return fmt.Errorf("options Timeout=%s and SilenceTimeout=%s must each be 0 or at least 1ms; give a unit, as in 5*time.Second", o.Timeout, o.SilenceTimeout)
	}
	o.Timeout = cmp.Or(o.Timeout, 5*time.Second)
	o.MaxPendingCalls = cmp.Or(o.MaxPendingCalls, 1<<18)
	o.StreamsPerGateway = cmp.Or(o.StreamsPerGateway, 1)
	return nil
}

func (o *Options) loadTLS() (*tls.Config, error) {
	// A gateway gives connections that offer grpc-exp to its faster server. A proxy selects h2.
	settings := &tls.Config{MinVersion: tls.VersionTLS12, NextProtos: []string{"h2", "grpc-exp"}}
	if o.CAFile != "" {
		content, err := textfile.ReadFile(o.CAFile)
		if err != nil {
			return nil, fmt.Errorf("read CAFile: %w", err)
		}
		settings.RootCAs = x509.NewCertPool()
		if !settings.RootCAs.AppendCertsFromPEM(content) {
			return nil, fmt.Errorf("option CAFile=%q holds no PEM certificate", o.CAFile)
		}
	}
	if o.CertificateFile != "" {
		// Each handshake reads the files, so a reconnection presents a rotated certificate.
		settings.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := textfile.LoadKeyPair(o.CertificateFile, o.KeyFile)
			if err != nil {
				return nil, fmt.Errorf("load CertificateFile=%q KeyFile=%q: %w", o.CertificateFile, o.KeyFile, err)
			}
			return &pair, nil
		}
		if _, err := settings.GetClientCertificate(nil); err != nil {
			return nil, err
		}
	}
	return settings, nil
}

func parseAddress(gatewayURL string) (string, error) {
	parsed, err := url.Parse(gatewayURL)
	if err != nil || parsed.Scheme != "https" || parsed.Hostname() == "" || (parsed.Path != "" && parsed.Path != "/") {
		return "", fmt.Errorf("option URLs: %q must have the form https://host:port", gatewayURL)
	}
	return net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443")), nil
}
