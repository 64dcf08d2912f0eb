package evidence

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"

	"github.com/kalden/kalden/internal/base/textfile"
)

// PEM block types. The first two are those that openssl reads.
const (
	publicKeyBlock   = "PUBLIC KEY"
	privateKeyBlock  = "PRIVATE KEY"
	certificateBlock = "KALDEN KEY CERTIFICATE V1"
)

// EncodePublicKey returns publicKey as a PEM file in PKIX format.
func EncodePublicKey(publicKey ed25519.PublicKey) []byte {
	encoded, _ := x509.MarshalPKIXPublicKey(publicKey) // Fails only for other key types.
	return pem.EncodeToMemory(&pem.Block{Type: publicKeyBlock, Bytes: encoded})
}

// EncodePrivateKey returns privateKey as a PEM file in PKCS #8 format.
func EncodePrivateKey(privateKey ed25519.PrivateKey) []byte {
	encoded, _ := x509.MarshalPKCS8PrivateKey(privateKey) // Fails only for other key types.
	return pem.EncodeToMemory(&pem.Block{Type: privateKeyBlock, Bytes: encoded})
}

// EncodeSigner returns a PEM file with the signer's private key and certificate.
func EncodeSigner(signer *Signer) []byte {
	return append(EncodePrivateKey(signer.privateKey), EncodeCertificate(signer.certificate)...)
}

// EncodeCertificate returns a PEM file for ReadCertificate.
func EncodeCertificate(certificate *KeyChange) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: certificateBlock, Bytes: certificate.AppendBody(nil)})
}

// ReadPublicKey reads a file with the output of EncodePublicKey.
func ReadPublicKey(path string) (ed25519.PublicKey, error) {
	return readKey[ed25519.PublicKey](path, publicKeyBlock, x509.ParsePKIXPublicKey)
}

// ReadPrivateKey reads a file with the output of EncodePrivateKey.
func ReadPrivateKey(path string) (ed25519.PrivateKey, error) {
	return readKey[ed25519.PrivateKey](path, privateKeyBlock, x509.ParsePKCS8PrivateKey)
}

// ReadSigner reads a file with the output of EncodeSigner, and checks that it is certified for purpose.
func ReadSigner(path string, purpose Purpose) (*Signer, error) {
	privateKey, err := ReadPrivateKey(path)
	if err != nil {
		return nil, err
	}
	certificate, err := ReadCertificate(path)
	if err != nil {
		return nil, err
	}
	if err := certificate.CheckCertificate(certificate.RootKey, purpose); err != nil {
		return nil, fmt.Errorf("key file %q: %w", path, err)
	}
	if !certificate.PublicKey.Equal(GetPublicKey(privateKey)) {
		return nil, fmt.Errorf("key file %q: the certificate of key %s does not match the private key", path, certificate.GetKeyID())
	}
	return &Signer{privateKey: privateKey, certificate: certificate, keyID: certificate.GetKeyID()}, nil
}

// ReadCertificate reads the certificate in a file with the output of EncodeSigner.
func ReadCertificate(path string) (*KeyChange, error) {
	return readBlock(path, certificateBlock, ParseKeyChange)
}

func readKey[T any](path, blockType string, parse func([]byte) (any, error)) (T, error) {
	return readBlock(path, blockType, func(encoded []byte) (T, error) {
		parsed, err := parse(encoded)
		key, isEd25519 := parsed.(T)
		if err == nil && !isEd25519 {
			err = fmt.Errorf("key has type %T, expected Ed25519", parsed)
		}
		return key, err
	})
}

func readBlock[T any](path, blockType string, parse func([]byte) (T, error)) (value T, err error) {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return value, fmt.Errorf("read key file: %w", err)
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == blockType {
			if value, err = parse(block.Bytes); err != nil {
				err = fmt.Errorf("key file %q: %w", path, err)
			}
			return value, err
		}
	}
	return value, fmt.Errorf("key file %q has no PEM block of type %q", path, blockType)
}
