package provision

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/base/textfile"
	"github.com/kalden/kalden/internal/server/config"
)

// Authority names one of the two CAs of a cluster.
//
// A rotation has three steps, each of which can be repeated after a failure. Its state is two files of the
// operator directory: the next CA until it signs, and from then on the certificate of the previous one.
type Authority string

// Authorities.
const (
	ClusterAuthority Authority = "cluster"
	APIAuthority     Authority = "api"
)

// The files of an Authority are its name followed by one of these.
const (
	signingSuffix  = "-ca.pem"
	nextSuffix     = "-ca.next.pem"
	previousSuffix = "-ca.previous.crt"
	// droppedSuffix replaces previousSuffix at the end of a rotation, so that its last step can be repeated.
	droppedSuffix = "-ca.dropped.crt"
	// trustedSuffix is that of the file, in the directory of a process or client, with all trusted CAs.
	trustedSuffix = "-ca.crt"
)

func (l Layout) getAuthorityFile(authority Authority, suffix string) string {
	return l.getOperatorFile(string(authority) + suffix)
}

func (d *Directory) hasAuthorityFile(authority Authority, suffix string) bool {
	_, err := os.Stat(d.getAuthorityFile(authority, suffix))
	return !errors.Is(err, fs.ErrNotExist)
}

// AuthorityKeyIDs holds the config.FormatKeyID of the CAs of one Authority. Next and Previous are empty outside their steps of a rotation.
type AuthorityKeyIDs struct{ Signing, Next, Previous string }

// ReadAuthorityKeyIDs returns the state of the rotation of authority.
func (l Layout) ReadAuthorityKeyIDs(authority Authority) (keyIDs AuthorityKeyIDs, err error) {
	for suffix, field := range map[string]*string{signingSuffix: &keyIDs.Signing, nextSuffix: &keyIDs.Next, previousSuffix: &keyIDs.Previous} {
		found, err := config.ListAuthorityKeyIDs(l.getAuthorityFile(authority, suffix))
		if err != nil && (suffix == signingSuffix || !errors.Is(err, fs.ErrNotExist)) {
			return keyIDs, err
		}
		*field = strings.Join(found, ",")
	}
	return keyIDs, nil
}

func (d *Directory) getClusterID() config.ClusterID {
	return config.GetClusterID(d.authorities[ClusterAuthority].certificate)
}

// TrustNextAuthority creates the successor of authority and makes every directory trust both. It returns
// the files that changed.
func (d *Directory) TrustNextAuthority(authority Authority) ([]string, error) {
	if d.hasAuthorityFile(authority, previousSuffix) {
		return nil, fmt.Errorf("the rotation of the %s CA is not finished: its last step is drop", authority)
	}
	if !d.hasAuthorityFile(authority, nextSuffix) {
		next, err := createAuthority(authority, d.getClusterID())
		if err == nil {
			err = next.writeSecret(d.getAuthorityFile(authority, nextSuffix))
		}
		if err != nil {
			return nil, err
		}
	}
	return d.distributeTrusted(authority, signingSuffix, nextSuffix)
}

// ReissueCertificates makes the next CA the signing one, destroys the key of its predecessor, and
// renews the certificates of the processes. It returns the files that changed.
func (d *Directory) ReissueCertificates(authority Authority) (paths []string, err error) {
	if d.hasAuthorityFile(authority, nextSuffix) {
		err = d.authorities[authority].writeCertificate(d.getAuthorityFile(authority, previousSuffix))
		if err == nil {
			err = durable.Rename(d.getAuthorityFile(authority, nextSuffix), d.getAuthorityFile(authority, signingSuffix))
		}
		if err == nil {
			d.authorities[authority], err = loadKeyPair(d.getAuthorityFile(authority, signingSuffix))
		}
	} else if !d.hasAuthorityFile(authority, previousSuffix) {
		err = fmt.Errorf("no rotation of the %s CA has begun: its first step is trust", authority)
	}
	if err != nil {
		return nil, err
	}
	for _, certificate := range d.listCertificates(authority) {
		if err := certificate.issue(); err != nil {
			return nil, err
		}
		paths = append(paths, certificate.path)
	}
	return paths, nil
}

// DropPreviousAuthority makes every directory trust the signing CA only. It refuses while a process or an
// accepted credential has a certificate of the previous one. It returns the files that changed.
func (d *Directory) DropPreviousAuthority(authority Authority) ([]string, error) {
	hasPrevious := d.hasAuthorityFile(authority, previousSuffix)
	if d.hasAuthorityFile(authority, nextSuffix) || !hasPrevious && !d.hasAuthorityFile(authority, droppedSuffix) {
		return nil, fmt.Errorf("the %s CA has no predecessor to drop: the steps trust and reissue come first", authority)
	}
	signing := d.authorities[authority].certificate
	for _, certificate := range d.listCertificates(authority) {
		pair, err := loadKeyPair(certificate.path)
		if err != nil {
			return nil, err
		}
		if pair.certificate.CheckSignatureFrom(signing) != nil {
			return nil, fmt.Errorf("%s is signed by the previous CA: repeat the step reissue", certificate.path)
		}
	}
	credentials, err := d.ListCredentials()
	if err != nil {
		return nil, err
	}
	var names []string
	for _, credential := range credentials {
		if authority == APIAuthority && credential.CertificateSHA256 != "" && credential.IssuerSHA256 != config.GetDigest(signing.Raw) {
			names = append(names, credential.Name)
		}
	}
	if len(names) > 0 {
		return nil, fmt.Errorf("credentials=%s have certificates of the previous CA: replace and revoke them first", strings.Join(names, ","))
	}
	paths, err := d.distributeTrusted(authority, signingSuffix)
	if err != nil || !hasPrevious {
		return paths, err
	}
	return paths, durable.Rename(d.getAuthorityFile(authority, previousSuffix), d.getAuthorityFile(authority, droppedSuffix))
}

// distributeTrusted makes every process and client that uses authority trust the CAs with suffixes.
func (d *Directory) distributeTrusted(authority Authority, suffixes ...string) (paths []string, err error) {
	var directories []string
	for _, certificate := range d.listCertificates(authority) {
		directories = append(directories, filepath.Dir(certificate.path))
	}
	credentials, err := d.ListCredentials()
	if err != nil {
		return nil, err
	}
	for _, credential := range credentials {
		// The operator may have deleted a client's directory after handing it over.
		directory := filepath.Dir(d.GetClusterFile(credential.Name))
		if _, err := os.Stat(directory); err == nil && authority == APIAuthority {
			directories = append(directories, directory)
		}
	}
	for _, directory := range directories {
		if err := d.writeAuthorities(authority, directory, suffixes...); err != nil {
			return nil, err
		}
		paths = append(paths, filepath.Join(directory, string(authority)+trustedSuffix))
	}
	return paths, nil
}

// writeTrusted makes a new directory trust what the others do, also during a rotation.
func (d *Directory) writeTrusted(authority Authority, directory string) error {
	return d.writeAuthorities(authority, directory, signingSuffix, nextSuffix, previousSuffix)
}

// writeAuthorities writes to directory the certificates of those files with suffixes that exist.
func (d *Directory) writeAuthorities(authority Authority, directory string, suffixes ...string) error {
	var trusted bytes.Buffer
	for _, suffix := range suffixes {
		if suffix != signingSuffix && !d.hasAuthorityFile(authority, suffix) {
			continue
		}
		content, err := textfile.ReadFile(d.getAuthorityFile(authority, suffix))
		if err != nil {
			return err
		}
		// Only the first block is copied, and only if it is a certificate: the second is the private key.
		block, _ := pem.Decode(content)
		if block == nil {
			return fmt.Errorf("%s holds no PEM block", d.getAuthorityFile(authority, suffix))
		}
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return fmt.Errorf("%s: %w", d.getAuthorityFile(authority, suffix), err)
		}
		trusted.Write((&keyPair{certificate: certificate}).encodeCertificate())
	}
	return durable.WriteFile(filepath.Join(directory, string(authority)+trustedSuffix), trusted.Bytes(), config.PublicMode)
}

// processCertificate is the key pair file of a process.
type processCertificate struct {
	path  string
	issue func() error
}

// listCertificates returns the certificates of processes that authority signs.
func (d *Directory) listCertificates(authority Authority) (certificates []processCertificate) {
	appendCertificates := func(members []Member, getDirectory func(string) string, name string, issue func(Member) error) {
		for _, member := range members {
			certificates = append(certificates, processCertificate{filepath.Join(getDirectory(member.Name), name), func() error { return issue(member) }})
		}
	}
	if authority == APIAuthority {
		appendCertificates(d.topology.Gateways, d.GetGatewayDirectory, apiKeyPairFile, d.issueAPICertificate)
	} else {
		appendCertificates(d.topology.Nodes, d.GetNodeDirectory, clusterKeyPairFile, d.issueNodeCertificate)
		appendCertificates(d.topology.Gateways, d.GetGatewayDirectory, clusterKeyPairFile, d.issueGatewayCertificate)
	}
	return certificates
}
