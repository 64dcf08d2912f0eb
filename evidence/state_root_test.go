package evidence_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/kalden/kalden/evidence"
)

func TestSecondRootHashIsNoCaller(t *testing.T) {
	record := evidence.Record{Type: evidence.TypeStateRoot, StateRoot: &evidence.StateRoot{CutoffTimestamp: 1, ExternalIDRootHash: tlog.Hash{0xab}}}
	encoded, field := evidence.AppendRecord(nil, &record), "ab"+strings.Repeat("0", 62)
	parsed, err := evidence.ParseRecord(encoded)
	require.NoError(t, err)
	require.Equal(t, record, parsed)
	for _, prefix := range []string{"AB", "00", "xy"} {
		_, err := evidence.ParseRecord(bytes.Replace(encoded, []byte(field), []byte(prefix+field[2:]), 1))
		require.ErrorContains(t, err, "lowercase hexadecimal", "prefix=%s", prefix)
	}
}
