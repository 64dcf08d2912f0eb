package transport

import (
	"crypto/x509"
	"slices"
	"time"
)

// GetChainExpiry returns when the first certificate of a verified chain expires. TLS checks that
// only in the handshake, and a busy connection can stay open for years.
func GetChainExpiry(chain []*x509.Certificate) time.Time {
	return slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}
