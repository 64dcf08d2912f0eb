package ledger

import (
	"testing"

	"github.com/stretchr/testify/require"

	kaldenv1 "github.com/kalden/kalden/api/kalden/v1"
)

func TestAuditRowsAcceptEveryReversalIndex(t *testing.T) {
	for _, reversalIndex := range []uint64{0, minAmbiguousTimestamp, 1_000_000} {
		cells := []*kaldenv1.AuditCellKey{{RecordId: MinTimestamp, Position: reversalIndex}}
		require.NoError(t, ValidateAuditRows(&kaldenv1.ReadAuditRowsRequest{Timestamp: MinTimestamp, Cells: cells}))
	}
}
