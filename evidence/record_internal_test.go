package evidence

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kalden/kalden/internal/base/tagged"
)

func TestOnlyTaggedFieldsRaiseTheRecordVersion(t *testing.T) {
	for value, expectedVersion := range map[string]byte{"": SaltedRecordVersion, "value": TaggedRecordVersion} {
		prefix := (&Header{Salt: [SaltSize]byte{1}}).appendTo([]byte{0xff}, TypeOpening)
		encoded := (&Opening{AccountID: "alice"}).AppendBody(tagged.NewWriter(prefix).AddString(200, value).FinishBlock())
		require.Equal(t, []byte{0xff, expectedVersion}, markTaggedRecord(encoded, 1, len(prefix))[:2])
	}
}
