//go:build long

package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBitFlipAnywhereInTableIsFoundAndExcised(t *testing.T) {
	intact := newDamageFixture(t)
	const dataBytes, footerBytes = damageRangeCount * damageRowCount * 500, 53
	content := intact.readTable(t)
	// The footer has a checksum type, two block handles that zeros pad to 40 bytes, a version and a magic number.
	paddingEnd := int64(len(content) - footerBytes + 41)
	paddingStart := int64(len(bytes.TrimRight(content[:paddingEnd], "\x00")))
	for offset, size := int64(0), int64(len(content)); offset < size; offset += 1 + max(size-footerBytes-offset, 0)/16 {
		t.Run(fmt.Sprint(offset), func(t *testing.T) {
			f := intact.cloneFiles()
			f.flipBit(t, f.table.path, offset)
			engine := f.openEngine(t)
			scrubTables(engine)
			damage, err := engine.LocateDamage()
			require.NoError(t, err)
			require.Equal(t, offset >= paddingStart && offset < paddingEnd, len(damage) == 0, "only a flip in the padding is not found")
			if damagedCount := requireRowsOutside(t, engine, damage); offset < dataBytes {
				require.LessOrEqual(t, damagedCount, 2)
			}
			requireRepair(t, engine, damage)
		})
	}
}
