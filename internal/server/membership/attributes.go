package membership

import (
	"cmp"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/kalden/kalden/internal/kv/placement"
	"github.com/kalden/kalden/internal/network/protocol"
	"github.com/kalden/kalden/internal/server/config"
	"github.com/kalden/kalden/internal/server/monitoring"
)

// The attributes of a CA are "cluster" or "api", followed by one of these.
const (
	// IssuerSuffix has the config.FormatKeyID of the CA that signed the certificate which the process presents.
	IssuerSuffix = "_certificate_issuer"
	// TrustedSuffix has those of the CAs that the process trusts, sorted and separated by commas.
	TrustedSuffix = "_trusted_cas"
)

// TimeoutScaleAttribute has config.Process.TimeoutScale as a decimal number.
const TimeoutScaleAttribute = "timeout_scale"

// description collects the attributes of a process.
type description struct {
	attributes map[string]string
	tlsByName  map[string]*tls.Config
}

func newDescription(settings *config.Process) description {
	return description{tlsByName: map[string]*tls.Config{}, attributes: map[string]string{
		"release": monitoring.GetVersion(), TimeoutScaleAttribute: fmt.Sprint(cmp.Or(settings.TimeoutScale, 1)),
	}}
}

// addAuthority takes the settings that were just loaded from files.
func (d description) addAuthority(name string, files config.TLSFiles, settings *tls.Config) error {
	keyIDs, err := config.ListAuthorityKeyIDs(files.CAFile)
	d.attributes[name+TrustedSuffix], d.tlsByName[name] = strings.Join(keyIDs, ","), settings
	return err
}

// addSettings adds the JSON form of a value whose zero selects the default.
func (d description) addSettings(name string, value any) {
	encoded := string(protocol.EncodeJSON(value))
	if encoded == "0" || encoded == "{}" {
		encoded = "default"
	}
	d.attributes[name] = encoded
}

func (d description) readAttributes() map[string]string {
	attributes := maps.Clone(d.attributes)
	for name, settings := range d.tlsByName {
		if certificate, err := settings.GetCertificate(nil); err == nil {
			attributes[name+IssuerSuffix] = config.FormatKeyID(certificate.Leaf.AuthorityKeyId)
		}
	}
	return attributes
}

// DescribeNode returns the parameter describe of Member.Run for a node.
func DescribeNode(settings *config.Node, clusterTLS *tls.Config) (func() placement.Process, error) {
	d := newDescription(&settings.Process)
	d.addSettings("placement", settings.Placement)
	d.addSettings("archive", settings.Archive)
	return func() placement.Process { return placement.Process{Attributes: d.readAttributes()} }, d.addAuthority("cluster", settings.ClusterTLS, clusterTLS)
}

// DescribeGateway returns the parameter describe of Member.Run for a gateway.
func DescribeGateway(settings *config.Gateway, clusterTLS, apiTLS *tls.Config, credentials *config.Credentials) (func() placement.Process, error) {
	d := newDescription(&settings.Process)
	if settings.ServerGeneration > 0 {
		d.attributes[placement.ServerGenerationAttribute] = fmt.Sprint(settings.ServerGeneration)
	}
	d.addSettings("evidence_tail_count", settings.EvidenceTailCount)
	d.addSettings("max_tail_rate", settings.MaxTailRate)
	d.addSettings("tail_shrink_after", settings.TailShrinkAfter)
	d.addSettings("signature_batch_size", settings.SignatureBatchSize)
	err := errors.Join(d.addAuthority("cluster", settings.ClusterTLS, clusterTLS), d.addAuthority("api", settings.APITLS, apiTLS))
	return func() placement.Process {
		attributes := d.readAttributes()
		attributes["credentials"] = summarizeCredentials(credentials)
		return placement.Process{IsGateway: true, URL: settings.GetURL(), Node: settings.Node, Attributes: attributes}
	}, err
}

func summarizeCredentials(credentials *config.Credentials) string {
	list, err := credentials.ListCredentials()
	if err != nil {
		return "unreadable"
	}
	slices.SortFunc(list, func(a, b *config.Credential) int { return cmp.Compare(a.Name, b.Name) })
	encoded, _ := json.Marshal(list)
	return fmt.Sprintf("%d with digest %.8s", len(list), config.GetDigest(encoded))
}
