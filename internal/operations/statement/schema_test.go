//go:build xmllint

package statement

import (
	"bytes"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCamt053MatchesItsSchema(t *testing.T) {
	moduleDirectory, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}", "github.com/moov-io/iso20022").Output()
	require.NoError(t, err)
	schemaPath := filepath.Join(strings.TrimSpace(string(moduleDirectory)), "docs/specifications/banktocustomer_cash_management_8/camt.053.001.08.xsd")
	validateDocument := func(document []byte) (string, error) {
		command := exec.CommandContext(t.Context(), "xmllint", "--noout", "--schema", schemaPath, "-")
		command.Stdin = bytes.NewReader(document)
		output, err := command.CombinedOutput()
		return string(output), err
	}
	withdrawn := newMockLedger("LTL")
	withdrawn.entries[3].ValueDate = "0000-01-01"
	for _, s := range []*Statement{
		readStatement(t, withdrawn, "", "", ""),
		readStatement(t, newMockLedger("EUR"), "", "", "Europe/Berlin"),
		readStatement(t, newMockLedger("CLF"), "2027-01-01", "2027-01-31", "Asia/Kathmandu"),
		readStatement(t, &mockLedger{currency: "JPY"}, "", "", ""),
	} {
		document := captureOutput(t, s.WriteCamt053)
		output, err := validateDocument(document)
		require.NoError(t, err, "%s\n%s", output, document)
		_, err = validateDocument(bytes.ReplaceAll(document, []byte("CRDT"), []byte("CREDIT")))
		require.Error(t, err, "xmllint must reject an invalid document")
	}
}
