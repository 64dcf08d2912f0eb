// Package terminal keeps text that others wrote from acting on an operator's terminal.
package terminal

import (
	"fmt"
	"io"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"
)

// Writer replaces each character that is not graphic, except newline and tab, with \uXXXX, and invalid
// UTF-8 with U+FFFD. That covers the C1 and bidirectional controls, which JSON encoders leave as they are.
// JSON stays the same value. Each Write must hold whole characters.
type Writer struct{ Output io.Writer }

// Write implements io.Writer with one Write to Output.
func (w Writer) Write(text []byte) (int, error) {
	escaped := make([]byte, 0, len(text))
	for _, character := range string(text) {
		if unicode.IsGraphic(character) || character == '\n' || character == '\t' {
			escaped = utf8.AppendRune(escaped, character)
			continue
		}
		for _, unit := range utf16.AppendRune(nil, character) {
			escaped = fmt.Appendf(escaped, `\u%04x`, unit)
		}
	}
	if _, err := w.Output.Write(escaped); err != nil {
		return 0, err
	}
	return len(text), nil
}
