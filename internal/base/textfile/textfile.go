// Package textfile reads the files that users edit: configuration, certificates and keys. Editors and
// shells on Windows start such a file with a byte order mark, in UTF-8 or UTF-16.
package textfile

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"os"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// DecodeText returns content as UTF-8 without a byte order mark. Content without a mark is unchanged.
func DecodeText(content []byte) ([]byte, error) {
	decoded, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	// A concatenation of files, such as a certificate chain, has a mark at the start of each part.
	return bytes.ReplaceAll(decoded, []byte("\n\ufeff"), []byte("\n")), err
}

// NewReader decodes input like DecodeText, but only a mark at its start.
func NewReader(input io.Reader) io.Reader {
	return transform.NewReader(input, unicode.BOMOverride(transform.Nop))
}

// ReadFile is os.ReadFile followed by DecodeText.
func ReadFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if content, err = DecodeText(content); err != nil {
		return nil, fmt.Errorf("decode %s: %w", path, err)
	}
	return content, nil
}

// LoadKeyPair is tls.LoadX509KeyPair with ReadFile.
func LoadKeyPair(certificateFile, keyFile string) (tls.Certificate, error) {
	certificate, err := ReadFile(certificateFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := ReadFile(keyFile)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}
