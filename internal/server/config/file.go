// Package config defines the files that configure nodes, gateways and clients: versioned JSON in
// which unknown fields are errors and relative paths start at the file's directory.
package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/kalden/kalden/internal/base/durable"
	"github.com/kalden/kalden/internal/base/textfile"
)

// FormatVersion is the version of every file that this package reads and writes.
const FormatVersion = 1

// File permissions. Keys and tokens are readable by their owner only.
const (
	SecretMode    os.FileMode = 0o600
	PublicMode    os.FileMode = 0o644
	DirectoryMode os.FileMode = 0o700
)

// ReadJSON decodes the file at path into value. It refuses unknown and duplicate fields, and a
// "version" field other than FormatVersion.
func ReadJSON(path string, value any) error {
	content, err := textfile.ReadFile(path)
	if err != nil {
		return err
	}
	header := struct {
		Version int `json:"version"`
	}{Version: FormatVersion}
	if err := json.Unmarshal(content, &header); err != nil {
		if syntaxErr, isSyntax := errors.AsType[*json.SyntaxError](err); isSyntax {
			return fmt.Errorf("parse %s: line %d: %w", path, countLines(content[:syntaxErr.Offset]), err)
		}
		return fmt.Errorf("parse %s: %w", path, err)
	}
	if header.Version != FormatVersion {
		return fmt.Errorf("parse %s: version=%d is not supported; this binary reads version %d", path, header.Version, FormatVersion)
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	if err := checkDuplicateFields(decoder); err != nil {
		return fmt.Errorf("parse %s: line %d: %w", path, countLines(content[:decoder.InputOffset()]), err)
	}
	decoder = json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func countLines(content []byte) int { return 1 + bytes.Count(content, []byte("\n")) }

// checkDuplicateFields consumes one value. It ignores letter case, as encoding/json does, which
// would silently use the last of two fields.
func checkDuplicateFields(decoder *json.Decoder) error {
	opening, err := decoder.Token()
	if _, isComposite := opening.(json.Delim); err != nil || !isComposite {
		return err
	}
	for isSeen := map[string]bool{}; decoder.More(); {
		if opening == json.Delim('{') {
			token, err := decoder.Token()
			if err != nil {
				return err
			}
			name, _ := token.(string)
			if isSeen[strings.ToLower(name)] {
				return fmt.Errorf("field %q occurs twice in one object", name)
			}
			isSeen[strings.ToLower(name)] = true
		}
		if err := checkDuplicateFields(decoder); err != nil {
			return err
		}
	}
	_, err = decoder.Token()
	return err
}

// WriteJSON atomically and durably replaces the file at path with the indented encoding of value.
func WriteJSON(path string, value any, mode os.FileMode) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return durable.WriteFile(path, append(content, '\n'), mode)
}

// resolvePaths makes each non-empty path absolute, starting at the directory of filePath.
func resolvePaths(filePath string, paths ...*string) error {
	directory, err := filepath.Abs(filepath.Dir(filePath))
	if err != nil {
		return fmt.Errorf("resolve the directory of %s: %w", filePath, err)
	}
	for _, path := range paths {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
	return nil
}
