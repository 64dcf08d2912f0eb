package terminal_test

import (
	"bytes"
	"encoding/json"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kalden/kalden/internal/base/terminal"
)

func TestControlCharactersAreEscaped(t *testing.T) {
	var output bytes.Buffer
	_, err := io.WriteString(terminal.Writer{Output: &output}, "\x1b[2J\r\b\x7f\u009b\x9b\u202e\U000e0041 Müller\t請求書 —\n")
	require.NoError(t, err)
	require.Equal(t, `\u001b[2J\u000d\u0008\u007f\u009b`+"\ufffd"+`\u202e\udb40\udc41`+" Müller\t請求書 —\n", output.String())
}

func TestJSONKeepsItsValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var output bytes.Buffer
		expected, actual := rapid.String().Draw(t, "text"), ""
		require.NoError(t, json.NewEncoder(terminal.Writer{Output: &output}).Encode(expected))
		require.NoError(t, json.Unmarshal(output.Bytes(), &actual))
		require.Equal(t, expected, actual)
	})
}
