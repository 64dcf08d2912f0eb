package backupformat

import "encoding/pem"

// Gateways tells a restore where the old cluster would answer, and how to recognize it.
type Gateways struct {
	URLs []string `json:"urls"`
	// Authorities holds the PEM certificates of the CAs of the gateways. Empty selects the system's roots.
	Authorities string `json:"ca,omitempty"`
}

// NewGateways keeps only the certificates of caFileContent, because a PEM file may also hold a private key.
func NewGateways(urls []string, caFileContent []byte) Gateways {
	var certificates []byte
	for block, rest := pem.Decode(caFileContent); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			certificates = append(certificates, pem.EncodeToMemory(block)...)
		}
	}
	return Gateways{URLs: urls, Authorities: string(certificates)}
}
